# `tail --timeout` exits 0 while it is far behind

State: fixed

**Found by** an independent tester of tails.

**How it showed.** Piped to a slow reader, it printed 40,000 of the 100,000 lines that had been saved 8 s before its end, and said
nothing.

**Cause.** The command went by when it last read a round, which says nothing of that round's age.

**Fix.** It exits 3, with a warning, if the last checkpoint said that it was behind, or if it has not had to wait for a round in
the last 2 s.

**Cost.** A tail that is behind only for a moment, just as its timeout comes, exits 3 too.

**Test.** `TestATailThatTimesOutBehindIsNotComplete` in `cmd/shardlight/ask_deadline_test.go`.
