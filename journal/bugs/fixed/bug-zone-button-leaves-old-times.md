# After a click on the time zone, statistics keep the other zone's times

State: fixed

**Found by** an independent tester of the page.

**How it showed.** The top bar said UTC, and the table and its charts still had New York's times, 5 hours off.

**Cause.** The table and the patterns kept no copy of their answers to draw again.

**Fix.** Both keep theirs.

**Test.** `TestTheZoneButtonRedrawsStatistics` in `web`. The patterns' heading has no test.
