# A resend shows twice beside its expired first try, once its alias has moved

State: fixed

**Found by** an independent test of [the fix for expired first tries](bug-expired-retry-shows-twice.md).

**How it showed.** 10 of 30 lines showed twice, until the old file went.

**Cause.** A replica did not send an expired batch, so the gateway could not see whose it was.

**Fix.** It does.

**Test.** `TestAnExpiredFirstTryIsReplacedAcrossAMove` in `write/intake`.
