# `ship` sends nothing if a glob names more files than it may have open

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With 1,100 files and a limit of 1,024, every run exited 1.

**Cause.** Every file was kept open, which left no descriptor for the state.

**Fix.** 128 descriptors are kept back. A file beyond the limit is opened for each use, and checked to be the same file.

**Cost.** A file that is not kept open cannot be finished once it is deleted.

**Test.** `TestMoreFilesThanDescriptors` in `internal/write/ship`.
