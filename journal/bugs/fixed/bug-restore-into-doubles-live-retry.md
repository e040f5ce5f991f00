# A restore into a dataset makes a live sender's retry count as new

State: fixed

**Found by** an independent test of restores.

**How it showed.** A request with precise times was sent before and after `restore --into` of a backup that had a delete, and was stored twice.

**Cause.** Its own key covered every listed delete, even the restore's record that deletes nothing.

**Fix.** From cluster version 4, the key leaves those out.

**Cost.** None.

**Test.** `TestARestoreThatDeletesNothingMakesNoRetryNew` in `write/intake`.
