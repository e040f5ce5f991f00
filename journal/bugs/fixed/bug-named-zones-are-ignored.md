# Times with a named zone or "p.m." are stored hours off

State: fixed

**Found by** an independent tester of the parser.

**How it showed.** PHP's `[17-Mar-2026 09:00:01 America/New_York]`, PostgreSQL's `WIB`, `cet`, `utc+2` and `9:00:01 p.m.` were all stored as 09:00 UTC, with no notice. A search of the true time was complete and empty.

**Cause.** Only a table of abbreviations in capitals was read, and only `AM` and `PM` with no dots. A zone such as `CST` was counted for ship's notice only in a field, and not in a line.

**Fix.** `stamp/rare.go` reads them. An abbreviation that may be a word, as in `PKT dropped`, counts only where the layout sets it apart. Elsewhere it is still no zone. `ship` spells such a record's time out, for gateways that are not upgraded yet, and counts plain lines with `CST`, `IST` or `AST`.

**Cost.** Other times give other batch IDs. So a keyed request with such a time that is retried across the upgrade is stored twice, and never lost. If a delete names its earlier batches, it is [saved in that form](bug-far-time-retry-undoes-delete.md) instead. A JSON record that `ship` sends keeps such a time as a field.

**What the first fix broke.** An independent tester showed that `[… 10:00:00 west]`, `Cet ID` and `US/Eastern region sync` moved a line by hours, so those are words again.
A layout that names a place and goes on in lower case looks the same, and is read in `--time-zone`, as before.

**Test.** `TestRareSpellings` and `TestAZoneOfSeveralPlacesIsNotedInALine` in `internal/write/intake/stamp`, and `TestARetryWithARareSpellingKeepsItsLinesAndItsDeletes` in `internal/write/intake`, with the IDs from before the fix.
