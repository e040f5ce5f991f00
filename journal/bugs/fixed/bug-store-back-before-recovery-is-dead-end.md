# No command resumed an archive that had gone back to before its recovery

State: fixed

**Found by** an independent test of the fixes to the archive.

**How it showed.** `recover`, `accept-loss` and `apply` all declined, and every flush failed.

**Cause.** The charter named the earlier cluster again, and only a cluster with no lines could take it.

**Fix.** `recover` takes again an archive whose map the cluster has inherited. Giving up the lost commits then marks as cold the segments that are still there.

**Cost.** None.

**Test.** `TestAnArchiveThatGoesBackBeforeItsRecoveryIsTakenAgain`.
