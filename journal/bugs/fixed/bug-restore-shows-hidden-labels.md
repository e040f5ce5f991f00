# An older cluster shows the hidden labels of a newer backup

State: fixed

**Found by** an independent test of [the hidden labels](../../queries/pushed-labels.md), which caused it.

**How it showed.** After a backup of cluster version 5 was restored onto nodes of 0.3.1, searches showed the fields `\x00labels` and `\x00label:service_name`.

**Cause.** Only a push asked for the cluster version.

**Fix.** A restore of such a backup waits for the upgrade. The command of 0.3.1 does not know that rule.

**Cost.** Finish the upgrade first.

**Test.** `TestANewerBackupWaitsForTheUpgrade` in `internal/cluster/backup`.
