# A resend of cold lines is stored twice if the rules have changed

State: fixed

**Found by** an independent tester of resends after a recovery.

**How it showed.** Keyed requests were archived and recovered, a rule was added, and they were sent again. A complete answer had 11 lines for 7.

**Cause.** Asked for a first try, a replica looked only among its own batches.

**Fix.** It looks among the cold ones too. It passes over lost and damaged segments, which a sender may be making up for.

**Cost.** While the store is down, such a request gets 503 if its lines are old enough to be cold. This fix was once turned down for that reason.

**Test.** `TestAResendOfColdLinesIsStoredOnceAcrossAChangeOfRules` in `server/node`.
