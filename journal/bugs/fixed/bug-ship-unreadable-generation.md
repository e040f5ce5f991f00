# `ship` skips in silence a rotated file that it cannot read

State: fixed

**Found by** a review of the code of `ship`.

**How it showed.** A generation that was damaged, in an unknown format or without permission, was left out, and ship exited 0.

**Cause.** Only files that were named could be problems.

**Fix.** Any file that is to be sent can be.

**Cost.** None.

**Test.** `TestADamagedCopyOfAnUnfinishedLogIsReported`, `TestAGenerationThatCannotBeReadIsReported` in `internal/write/ship`.
