# After an archive had been lost and begun anew, every backup failed

State: fixed

**Found by** an independent test of backups.

**How it showed.** `status` said healthy, `accept-loss` found nothing to do, and no backup could finish until the lost lines had expired.

**Cause.** The lost times stayed in the boundary as orphaned, and no command gave them up.

**Fix.** `status` and `flush` report such times, and `accept-loss` waives them. See [One archive and one history](../../cluster/one-history.md).

**Cost.** None.

**Test.** `TestAnEmptyArchiveIsBegunAnewOnlyByAcceptLoss`.
