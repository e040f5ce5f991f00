# A node that was paused during a move dropped lines by the old archive

State: fixed

**Found by** an independent test of the archive.

**How it showed.** Complete counts gave 1,150 to 1,800 of 2,000 lines, with every node up.

**Cause.** Control heard any one replica of a shard, while the paused one still had `hot`. Its boundary then named a version by number alone, and the copy had another commit under that number.

**Fix.** Every replica must have dropped `hot` before a move. A boundary names its commits by their nonces, so any fork that remains makes answers partial. See [One archive and one history](../../cluster/one-history.md).

**Cost.** A node that has been down since the datasets were last applied holds up a change of archive, until it is back or replaced.

**Test.** `TestLeavingAnArchiveTakesEveryReplicasWord` and `TestALongerForkDoesNotHideAnothersColdLines`.
