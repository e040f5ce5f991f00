# A click on a level opened none of its lines

State: fixed

**Found by** an independent test of the page.

**How it showed.** With 50 lines of `ERROR`, and one whose level was an array, "error 50" opened "No line matches". A level in colour codes opened with the plain one, and `30` with `30.0`.

**Cause.** The exact query tests a copy of the value, under another name. The test went by that name, and so minded letter case.

**Fix.** The test goes by the field's own name. A coloured level counts as a stray, and the page quotes any level that is not a word.

**Test.** `TestARowLeadsToItsLinesAmongArraysAndOtherForms` in `web`.
