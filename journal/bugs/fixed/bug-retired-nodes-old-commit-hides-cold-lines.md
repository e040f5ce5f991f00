# Damage to a commit from before the last snapshot hid a shard's cold lines

State: fixed

**Found by** an independent test of the fixes to the archive.

**How it showed.** A count was partial with 0 of 103, and `accept-loss` found nothing to do. The fix for [forks](../../cluster/one-history.md) brought this in.

**Cause.** A boundary keeps a retired node's commit, and each start read that again.

**Fix.** A snapshot lists the commits that its writer has proved. Any other that is damaged can be given up.

**Cost.** None.

**Test.** `TestASnapshotSparesTheCommitsThatColdLinesRestOn`.
