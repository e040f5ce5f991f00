# A restored chain once lacked a line that had been sent again

State: not reproduced

**Found by** the full test suite, on a busy machine.

**How it showed.** In `TestAChainKeepsLinesThatWereSentAgainAfterADelete`, the restore succeeded, and a complete answer was empty.
The new cluster's retention had been 1 s for a quarter of a second, and was turned off 0.3 s before both copies of the batch were written. The backups were not harmed.

**What is known.** Four more runs passed. So did one that sets no retention in the new cluster, and one that keeps it for 3 s, so our first guess was wrong: a horizon that stays still does not cause it.
The next suspect is a horizon that the gateway and the replicas see differently while `WriteFor` chooses the arrival. The test is unchanged, and can fail again.
