# A resend shows twice beside its expired first try

State: fixed

**Found by** an independent test of retries.

**How it showed.** Keyed requests were sent again just after the retention, and after a change of the rules. Up to 9 lines showed twice, until the old file went.

**Cause.** A replica said no for an expired batch, which searches still showed.

**Fix.** It says that the batch has expired. If nothing else of the request is stored, the gateway writes those batches again, which replaces them. A removed dataset's batches still count for nothing.

**Cost.** A question waits up to 50 ms for the third replica.

**Test.** `TestAnExpiredFirstTryThatStillShowsIsReplaced` in `write/intake`.
