# A restored chain could lack a line that had been sent again

State: fixed

**Found by** the full test suite, on a busy machine.

**How it showed.** In `TestAChainKeepsLinesThatWereSentAgainAfterADelete`, the restore once succeeded, and a complete answer was empty.

**Cause.** Both copies of the batch had expired, so each arrived anew: the whole one first, and then the erased one, with a later arrival. A write ends once two replicas have it. If the third missed the first write, it took the second, and its peers then pulled that as the later copy.

**Fix.** A restore sends only the latest copy of a batch that a delete may have touched. It finds those as it reads the backups through.

**Wrong guesses.** We blamed the retention that the test had just changed, and then a horizon that the gateway and the replicas saw differently. Reading `standsFor` gave the cause. A build that skips the third replica's first write failed 2 runs of 4 before the fix.

**What failed.** Renewed arrivals that keep their order do not help when only the older copy has expired. Asking the shard does not either: it also says yes for an expired copy.

**Test.** The same one, which now also fails if the gateway is given the erased copy.
