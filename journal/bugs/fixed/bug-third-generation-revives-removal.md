# A third cluster's backup lets an old one bring removed lines back

State: fixed

**Found by** an independent test of [the fix for forgotten removals](bug-restore-forgets-removal.md).

**How it showed.** B was restored from A, and removed a dataset. C was restored from B. A restore of A's backup with C's brought the lines back, though with B's it was refused.

**Cause.** The check for a later cluster's removals read only each backup's own, and not its `past_removals`.

**Fix.** It reads those too, if they came after the older backup began and that backup does not know them.

**Test.** `TestAThirdClustersBackupKnowsTheRemovalsOfTheSecond` in `cluster/backup`.
