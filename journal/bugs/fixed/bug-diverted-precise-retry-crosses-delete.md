# A precise retry whose first try was diverted is stored twice after a delete of other lines

State: fixed

**Found by** an independent test of [retries across deletes](bug-precise-retry-doubles-across-a-delete.md).

**How it showed.** A request with precise times was diverted from a missing shard. The shard returned, other lines were deleted, and the request was sent again. There were 480 lines for 300.

**Cause.** The gateway asked only the batch's home whether it was stored under its earlier key.

**Fix.** It also asks the first stand-in, which follows from the batch's ID.

**Cost.** A second round trip for each recent delete, for backlogs and for a minute after it.

**What is left.** [A first try that went further](bug-far-first-try-crosses-delete.md).

**Test.** `TestAPreciseRetryOfADivertedRequestCrossesADelete` in `write/intake`.
