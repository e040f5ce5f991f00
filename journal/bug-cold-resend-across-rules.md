# A resend of cold lines is stored twice if the rules have changed

State: open

**Found by** an independent tester of resends after a recovery.

**How it shows.** Keyed requests are saved and archived, and a new cluster recovers them, so they are cold. A rule is added, and the requests are sent again.
A complete answer then had 11 lines for 7: each resent line that the rule kept was there twice, under two IDs. None was lost. While the lines are hot, such a resend is stored once.

**Likely cause,** which was not traced. Other rules give a batch another ID, and only the replicas are asked for the earlier one. They do not hold cold batches, and [a write never waits for the store](cold.md).

**To avoid it,** let senders finish resending after a recovery before you change the rules.

**Test.** `TestAResendOfColdLinesIsStoredOnceAcrossAChangeOfRules` in `internal/server/node` is expected to fail.
