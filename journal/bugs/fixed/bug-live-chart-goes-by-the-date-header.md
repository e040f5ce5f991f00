# Under "Live", the chart and the fields go by one machine's clock

State: fixed

**Found by** an independent tester of the page.

**How it showed.** Behind a proxy whose clock was an hour slow, a live list was right, and its chart said "0 lines" of 350. Its link opened "Complete, 0 lines".

**Cause.** The page took "now" from the `Date` header, which one machine writes.

**Fix.** A live range follows the time at which its backlog's range ended, which the cluster has checked. Until that is known it stays relative.

**What failed.** The first fix kept that time as an offset from the browser's clock, so a step of that clock moved the range for good. An independent tester found that. After a step the range is relative again.

**Cost.** None known.

**Test.** `TestALiveRangeFollowsTheClustersTime` and `TestALiveRangeOutlastsAStepOfTheBrowsersClock` in `web`.
