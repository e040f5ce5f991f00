# A row with an odd value can open other lines than it counted

State: open

**Found by** an independent test of [the fix for arrays](bug-links-match-inside-arrays.md).

**How it shows.** A value of about 2,000 characters also opens lines that have it inside an array. Under a second `stats`, the text `[7]]` opens with `7`, and `[]` after a `fields` stage opens nothing. The counts are right.

**Cause.** No filter reads a value as a group does, so a row's query is built from regular expressions. Those have a limit on their size, and mark an array by its brackets.

**Left to try.** A filter in the query language that compares a value's bytes. Nodes have one already, for LogQL.

**Test.** `TestALongValuesRowHasAnExactQueryOrACaveat` in `model/query/syntax`.
