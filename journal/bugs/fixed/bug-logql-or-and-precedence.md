# LogQL reads `a or b and c` otherwise than Loki's manual

State: fixed

**Found by** an independent test of LogQL.

**How it showed.** A line that met only `a` passed. The manual reads such filters from left to right.

**Cause.** `and` bound tighter, as Loki's grammar declares.

**Fix.** The form gets 400, and needs parentheses.

**Cost.** A dashboard that has it must be edited.

**Test.** `TestAnAndAfterAnOrNeedsParentheses` in `internal/model/query/logql`.
