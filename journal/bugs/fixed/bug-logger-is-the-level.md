# A Python logger named `alert` makes every line fatal

State: fixed

**Found by** an independent tester, as a lead.

**How it showed.** `2027-01-08 01:25:52,123 - alert - INFO - sent` was stored with `level=fatal`, and `- trace - ERROR -` with `level=trace`.

**Cause.** The first column that has a level's name was the level.

**Fix.** In that layout, a name in lower case gives way to one of Python's levels in the next column.

**Limits.** [Other layouts](../undecidable/bug-logger-and-level-look-alike.md) are read as before. So is a keyed line of over half the longest size, since the sizes of its parts go into its batch's ID.

**Tests.** `TestALoggerThatIsNamedLikeALevelIsNotTheLevel` in `internal/write/intake/normal`.
