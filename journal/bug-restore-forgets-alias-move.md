# A restore forgets that an alias has moved, if it once moved alike

State: open

**Found by** an independent test of restores.

**How it shows.** An alias left a dataset and came back, and the rules changed later. The backup was restored where the alias led elsewhere again. A keyed resend gave 20 lines for 10, and 5 deleted ones showed.

**Cause.** `WithNamesOf` records nothing if any entry of the history has equal names. That is meant for a repeated restore, but the old move matches too.

**Left to try.** Nothing has been tried. Only entries from after the backup's last change should count.

**Test.** `TestARestoreRecordsAMoveThatWasAlsoMadeBefore` in `internal/model/settings`.
