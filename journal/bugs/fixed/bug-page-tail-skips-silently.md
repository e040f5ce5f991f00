# The page's tail skips lines in silence, and says Live when it is not

State: fixed

**Found by** an independent tester of the page.

**How it showed.** A tail that was paused or cut off while connecting said that it would resume where it stopped, and then showed
100 of 720 lines. After Pause and Resume, a busy tail had old lines on top. It said "Live" from the moment of Resume, and a new
query could show the last one's chart undimmed.

**Cause.** Before its first checkpoint a tail has no cursor, and the page did not tell that case apart. Shards catch up at their
own pace, and each round was put on top. The chart's periodic refresh took the dimming off before any count had come.

**Fix.** A tail that begins late says so, with the time. A checkpoint says whether the tail is behind, and until it is not, the
page sorts the rounds together and says "Catching up". "Live" needs a checkpoint since the last start or Resume. Only a count
undims the chart.

**Cost.** A checkpoint has a new member, `behind`.

**Test.** `TestATailThatBeganLateSaysSo`, `TestATailCatchesUpInOrderOfTime` and `TestALiveChartStaysDimUntilItIsOfTheNewQuery` in
`web/truth_test.go`.
