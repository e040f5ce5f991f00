# The page keeps "Complete" over the last query's lines under a new `stats` query

State: fixed

**Found by** an independent tester of tails and the terminal.

**How it showed.** With the gateway frozen, a query with `stats` left the last answer and its verdict on show.

**Cause.** Such a query waits for the gateway's parser before anything is drawn.

**Fix.** The lines go, and the verdict is "Searching", before that wait.

**Cost.** None.

**Test.** `TestTheLastVerdictGoesWhileAStatsQueryIsParsed` in `web/truth_test.go`.
