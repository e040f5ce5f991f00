# A flush passed a damaged copy that an earlier release had written

State: fixed

**Found by** an independent test of the fixes to the archive.

**How it showed.** The archive was copied before an upgrade, and moved after it. The flush passed a truncated segment, and its 100 lines went with the original.

**Cause.** A catalog that named no URL was taken never to have moved.

**Fix.** The archive's first recorded settings say where it began.

**Cost.** An archive that was moved under an earlier release is read once after the upgrade.

**Test.** `TestAFlushAfterAMoveFindsADamagedCopy/truncated`.
