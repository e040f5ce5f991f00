# With two datasets, a full disk never freed its expired lines

State: fixed

**Found by** an independent test of datasets.

**How it showed.** A few lines of a dataset that was kept longer were in each segment. The retention was cut, and senders still got 503.

**Cause.** A trim asked for room for the whole old file, and gave up at the first that did not fit.

**Fix.** It asks for twice what it expects to keep, and takes the first file that fits.

**Cost.** None.

**Test.** `TestAFewLinesThatAreKeptDoNotKeepAFullDiskFull`.
