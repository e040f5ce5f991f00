# `search -C` finds no neighbours, or fails, for an odd host

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With a host that is not UTF-8, `-C` printed the match alone, as complete. With a host of over 32 KiB it failed,
and blamed the query.

**Cause.** The scope was built from the value as JSON carries it. `api.ParseLine` dropped `quoted`, which has the exact bytes, and
nothing bounded the length.

**Fix.** `ParseLine` reads `quoted`, and the scope uses it. A value that is too long is asked for by its start, and lines that
only start alike are dropped.

**Cost.** None.

**Test.** `TestAnyValueGivesAScope` in `cmd/shardlight/ask_deadline_test.go`, and `TestParseLineInvertsMarshal` in
`api/parse_test.go`.
