# A step of over 146 years puts lines in the wrong bucket

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With `step=15000w`, a count, a table, patterns and an overview put a line of 2020 in a bucket of 1682.

**Cause.** `table.StepOf` added the step to a remainder to make it positive, and the sum overflowed.

**Fix.** It adds the step only to a negative remainder. No other code had that sum.

**Test.** `TestStepsOfAnyLengthAlignToTheEpoch` in `internal/storage/segment/table`.
