# A restore lost the page's alert rules

State: fixed

**Found by** an independent test of backups.

**How it showed.** After a restore by the manual, no rule that a role had made was left, and nothing said so.

**Cause.** [A backup lacked them](bug-restore-undoes-sign-out.md).

**Fix.** They come back, with saved searches, unless the target has or has removed one of that name. So a later part of the restore undoes no edit. One whose role is missing is named, in the dry run too. `--into` brings none, since that cluster has its own.

**Test.** `TestARestoreBringsBackWhatTheSettingsFileLacks`, `TestEveryUnlistedKindHasItsPlaceInABackup`.
