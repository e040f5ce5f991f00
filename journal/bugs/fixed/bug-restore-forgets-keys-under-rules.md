# Under rules, a restore forgot its idempotency keys

State: fixed

**Found by** an independent test of backups.

**How it showed.** A keyed request that the backup had was sent again, and stored twice, although the rules were the same.

**Cause.** Under rules, a batch's ID includes a secret that each cluster draws for itself.

**Fix.** A backup carries the secret and the earlier rules. The first command of a restore into an empty cluster puts them in place of the target's.
The secret keeps a reader from testing guesses at masked text, so it is encrypted as a delete's query is. Without the key, the restore goes on and says what it lacks.

**Test.** `TestARestoreBringsBackWhatTheSettingsFileLacks`, `TestEveryUnlistedKindHasItsPlaceInABackup`.
