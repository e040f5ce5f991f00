# A retry with no key is stored twice while a delete of other lines spreads

State: fixed

**Found by** an independent check of clients' records.

**How it showed.** A request with precise times is sent again as `admin delete` runs on other lines. It was stored twice beside 6 of 16 deletes, with no fault.

**Cause.** The gateway asks whether the first try is whole. A replica that lacks the new delete said no, though it could not tell.

**Fix.** It says that it has the batch and cannot tell, and the gateway asks again, or answers 503.

**Cost.** Only a true retry waits, and only in the minute after the delete. After that it is stored anew, so that a delete whose record is lost holds no sender for good.

**Test.** `TestAReplicaThatLacksADeleteDoesNotDenyAFirstTry` in `server/node`, and `TestAPreciseRetryWaitsForADeleteToSpreadButNotForGood` in `write/intake`.
