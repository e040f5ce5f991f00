# A selector misses a line whose JSON repeats a label such as `log` or `severity`

State: fixed

**Found by** an independent test of LogQL.

**How it showed.** `{log="access"}` missed Docker's `{"log":"GET /cart 200"}` in that stream.

**Cause.** A member that clashes with a label is renamed, but for the names of a time, a message or a level. Those join the label in an array.

**Fix.** The line [keeps the label's own value](../../queries/pushed-labels.md). The field stays an array, in which our own filters find either value. To rename it would change the line's size, and so the IDs of a retry with no key.

**Cost.** None.

**Test.** `TestAPushedLineHasTheLabelsThatLokiGivesIt` in `internal/read/loki`.
