# The lines of a dataset that was removed and added again stayed in the archive

State: fixed

**Found by** an independent test of the archive.

**How it showed.** 19 of 20 shared segments kept the removed lines for good.

**Cause.** A segment was trimmed once the horizon was 6 hours past its first line, and a removal's horizon never moves.

**Fix.** A segment is trimmed at once where the horizon that cuts it is not moving with the clock. That also covers a retention that was lengthened or turned off.

**Cost.** None.

**Test.** `TestARemovedDatasetLeavesTheStoreThoughItIsAddedAgain`.
