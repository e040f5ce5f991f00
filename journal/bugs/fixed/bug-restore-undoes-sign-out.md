# A restore undid a sign-out

State: fixed

**Found by** an independent test of backups.

**How it showed.** A leaver was signed out, and the cluster was restored with the same credentials. Their sign-in worked again.

**Cause.** Of the settings that no file has, a backup took only the revoked tokens.

**Fix.** A backup carries every such kind, as of its end, and a test fails for a new kind that has no place in it. A restore takes each sign-out that is later than its own, with `--into` too.

**Cost.** The manifest has version 2, which 0.3.0 does not read. A backup that has any such setting needs cluster version 4 to be restored.

**Test.** `TestARestoreBringsBackWhatTheSettingsFileLacks`, `TestEveryUnlistedKindHasItsPlaceInABackup`.
