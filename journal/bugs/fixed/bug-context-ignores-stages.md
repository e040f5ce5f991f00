# `search -C` with a stage finds no neighbours

State: fixed

**Found by** an independent tester of tails and the terminal.

**How it showed.** With `hit | logfmt`, where the message has a `host=` of its own, the match was printed alone, as complete.
Otherwise it was printed without the fields that the stage made.

**Cause.** Neighbours were sought by the match's fields after the stages, and the copy of the match that came among them replaced
it.

**Fix.** For a query with stages, each match is first fetched as it is stored. Matches are printed as the search gave them.

**Cost.** Twice as many requests, for such a query.

**Test.** `TestAskingFromATerminal/context` in `cmd/shardlight/ask_test.go`.
