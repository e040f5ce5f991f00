# A backup hid a loss that nobody had acknowledged

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A backup waited for a stranded shard, `accept-loss` ran, and the backup, its check and its restore all passed without a word.

**Cause.** The doubt was looked at once, at the start, and was not recorded.

**Fix.** It is looked at again at the end, and the manifest records it, as it does an unfinished restore. `restore` and its check say so.

**Test.** `TestALossThatABackupHearsOfAtAnyTimeIsTold`.
