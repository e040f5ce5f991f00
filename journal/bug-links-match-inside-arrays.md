# An alert's link, or a row of a second `stats`, opens more lines than were counted

State: open

**Found by** a review of [the fix for the page's clicks](bug-page-opens-other-lines.md).

**How it shows.** Two lines have the tag `prod`, and a third has `["prod","eu"]`. The row for `prod` counts 2, which is right, and leads to 3.

**Cause.** A filter also matches an element of an array, and so does `in(…)`. A group goes by the whole value.

**Left to try.** Have the link carry its row, so that the page chooses the exact query as it does for a click. To link to that query always would make every link slow. A second `stats` needs an `in(…)` of whole values.

**Test.** `TestAnAlertAndASecondStatsLeadToTheirLinesAmongArrays` in `web`.
