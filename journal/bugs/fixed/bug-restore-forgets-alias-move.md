# A restore forgets that an alias has moved, if it once moved alike

State: fixed

**Found by** an independent test of restores.

**How it showed.** An alias left a dataset and came back, and the rules changed later. The backup was restored where the alias led elsewhere again. A keyed resend gave 20 lines for 10, and 5 deleted ones showed.

**Cause.** `WithNamesOf` recorded nothing if any entry of the history had equal names. That was meant for a repeated restore, but the old move matched too.

**Fix.** Only the entries that came after the backup's own history count. A restore keeps that history's dates, which tell the two apart.

**Test.** `TestARestoreRecordsAMoveThatWasAlsoMadeBefore` in `internal/model/settings`.
