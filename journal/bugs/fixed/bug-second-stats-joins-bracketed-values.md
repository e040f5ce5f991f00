# A second `stats`' row for `[main]` also opens `[main`

State: fixed

**Found by** an independent test of [the fix for arrays](bug-links-match-inside-arrays.md), which caused it.

**How it showed.** The row opened the lines of both values.

**Cause.** The field's copy lacked the last bracket of any value in brackets.

**Fix.** Only a value that starts as a JSON array loses it. The text `[1` still passes for the array `[1]`, since a stage can copy only a part of a value.

**Cost.** None.

**Test.** `TestAnAlertAndASecondStatsLeadToTheirLinesAmongArrays` in `web`.
