# An alert's link, or a row of a second `stats`, opens more lines than were counted

State: fixed

**Found by** a review of [the fix for the page's clicks](bug-page-opens-other-lines.md).

**How it showed.** Two lines have the tag `prod`, and a third has `["prod","eu"]`. The row for `prod` counts 2, which is right, and leads to 3.

**Cause.** A filter also matches an element of an array, and so does `in(…)`. A group goes by the whole value.

**Fix.** A link carries its group, and the page chooses the exact query as it does for a click. A link to a bin, or to a row of a second `stats`, has the exact query itself.
For a second `stats`, that compares copies of the field in which an array lacks its last bracket, and so has no elements.

**Cost.** Opening a link takes one more search. The copy does not tell the array `[1]` from the text `[1`, and is not made of `level`, whose groups ignore letter case.

**Test.** `TestAnAlertAndASecondStatsLeadToTheirLinesAmongArrays` in `web`.
