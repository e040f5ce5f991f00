# Under a `stats` query, the page moves from the range of an earlier search

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** Over a table of the last 24 hours, Zoom out gave the last hour. Earlier gave 45 to 15 minutes ago, and stayed there.

**Cause.** Only a search for lines recorded its range.

**Fix.** The range is that of the table's summary, or the chosen one until that comes.

**Cost.** None.

**Test.** `TestTheRangeMovesFromThatOfTheTable` in `web/truth_test.go`.
