# A row with an odd value can open other lines than it counted

State: fixed

**Found by** an independent test of [the fix for arrays](bug-links-match-inside-arrays.md).

**How it shows.** Under a second `stats`, the text `[7]]` opens with `7`. After a `fields` stage there, `[]` opens nothing. The counts are right.

A second independent test, of the page, found the same for a group of a `first`, `last` or `values`: the row `a` also opens the lines of `["a","b"]`, or of another Unicode form, and the `(none)` of a `bin` of `values` opens nothing.

**Cause.** No filter reads a value as a group does, so a row's query is built from regular expressions, which mark an array by its brackets. A test of a function's result is a plain filter, since no such expression works on rows.

**A first fix.** A value of about 2,000 characters passed the limit on expressions, and then also opened lines that have it inside an array. The expression now spells out 200 characters, and has the set of the others.
A row whose exact query passes a limit for any other reason says so.

**Rejected by reasoning.** Cutting other brackets only moves the clash. The copy is a piece of the value, so some other value always has the same copy.

**Fix.** Such rows say that no query finds just their lines, in [a notice that stays](../../interfaces/page-clicks.md). A group of a `first`, `last` or `values` always says so. A row that goes by the copy says so only if a search finds a bracket in the field, since the plain filter is otherwise exact.

**Not tried.** A subquery that compares a value's bytes would make these rows exact, but is new syntax.

**Test.** `TestARowThatNoFilterTellsFromAnArraySaysSo`, `TestALongValuesRowHasAnExactQuery` and `TestARowWithNoExactQuerySaysSo` in `model/query/syntax`, and `TestARowThatCannotBeOpenedExactlyKeepsSayingSo` in `web`.
