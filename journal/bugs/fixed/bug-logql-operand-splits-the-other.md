# A label that one LogQL operand names splits the other's series

State: fixed

**Found by** an independent test of LogQL.

**How it showed.** `max(count_over_time({app="web"}[1m])) or sum by (user) (…)` gave the most lines of one user, not of one stream.

**Cause.** The labels that any operator named were given to every selector of the query.

**Fix.** A selector gets only those of the operators around it.

**Cost.** None.

**Test.** `TestALabelOfOneOperandDoesNotSplitTheOther` in `internal/read/loki`.
