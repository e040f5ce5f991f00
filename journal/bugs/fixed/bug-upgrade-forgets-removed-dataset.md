# A dataset that was removed before the upgrade came back in a restore

State: fixed

**Found by** an independent test of backups.

**How it showed.** It was removed under 0.3.0, and its name was used again after the upgrade. A chain across all that restored its lines, with no notice.

**Cause.** 0.3.0 left only a horizon, which shows a removal only while the name is unused. The notice about old backups went by the newest alone.

**Fix.** Control records such a removal as the name is used again. Any old backup in a chain gives the notice.

**Test.** `TestARemovalOfAnEarlierReleaseOutlastsTheReuseOfItsName` in `cluster/control`.
