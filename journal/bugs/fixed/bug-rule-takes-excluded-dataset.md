# A rule that seems to spare a dataset is accepted

State: fixed

**Found by** an independent test of deletes, which had the same fault.

**How it showed.** A rule with `-dataset:audit` applied to the lines of `audit` too.

**Cause.** A line's dataset is not one of its fields, so the filter holds for every line.

**Fix.** `apply` refuses such a match, and one with [stuck text](bug-stuck-text-is-another-term.md), unless a stored rule already has it.

**Cost.** Stored rules mean what they did. A file that has one is refused by another cluster.

**Test.** `TestOnlyAStoredRuleMayMislead` in `internal/model/rules`.
