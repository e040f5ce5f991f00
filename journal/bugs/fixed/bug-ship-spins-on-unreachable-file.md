# One run of `ship` never ends if its glob covers a directory that it cannot enter

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** It spun on a core, and kept the lock on its state.

**Cause.** The fix for dated names took any failure to look at a file for a rotation under way.

**Fix.** Only a file that has vanished means that. Any other failure is reported, and the run exits 1.

**Cost.** None.

**Test.** `TestAGenerationThatCannotBeReachedEndsTheRun` in `internal/write/ship`.
