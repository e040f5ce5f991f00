# LogQL reads `a, b or c` otherwise than Loki's grammar

State: fixed

**Found by** a test of [the fix for `a or b and c`](bug-logql-or-and-precedence.md).

**How it showed.** A line that met only `c` passed.

**Cause.** A comma or a space was read as `and`. Loki's grammar gives them no precedence, so they take all that follows: `a and (b or c)`. Its manual reads from left to right. No Loki was run.

**Fix.** The form gets 400, and needs parentheses. Both agree on `a and b or c`, which stays.

**Cost.** A dashboard that has it must be edited.

**Test.** `TestAnAndAfterAnOrNeedsParentheses` in `internal/model/query/logql`.
