# The page counts one range and lists another

State: fixed

**Found by** an independent tester of the page.

**How it showed.** A bar at the edge of the chart said 37, and a click listed 65. The list, the chart, the fields and a copied
link each resolved "now" for themselves. Times moved by an hour around a change of the clocks. "Search all time" missed a line of
1969, and with large pages the list passed its stated limit.

**Cause.** A selection was whole steps, of which the outer two reach past the range. All time began in 1970. Each page was asked
for whole.

**Fix.** One answer has one fixed range, and a selection is clipped to its exact ends. A time that came twice needs its offset,
and one that was skipped is refused. All time is 1678 to 2261, and the last page asks only for what fits.

**Cost.** None.

**Test.** `TestABarAtTheEdgeListsWhatItCounted`, `TestALinkMaySpellItsRangeAsTheAPIDoes`, `TestAllTimeReachesBefore1970` and
`TestTheListStopsAtItsLimit` in `web/truth_test.go`. `TestTimesAroundAChangeOfTheClocks` and
`TestALinkCopiedDuringASearchHasAFixedRange` in `web/scripted_test.go`.
