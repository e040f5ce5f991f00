# `search -C` takes 42 s against a timeout of 2 s

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With one shard stalled, `search --newest 100 -C 3 --timeout 2s` printed nothing for 42 s.

**Cause.** Each match's neighbours were a request with the whole timeout, four at a time, and each waited for the stalled shard.

**Fix.** `--timeout` is one deadline. The search gets two thirds of it. While a shard is missing, the neighbours' requests go 32
at a time and share what is left. Matches that get no time are printed alone, in a partial answer. With no `--timeout`, the 2 s
begin once a shard is missing.

**Cost.** With `-C`, the search itself has less of a given timeout.

**Test.** `TestContextKeepsTheDeadlineBesideAStalledShard` in `cmd/shardlight/ask_deadline_test.go`.
