# `ship` repeats a generation that rotation passes through a `.tmp` name

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Under `*.log*`, the kubelet's compression stored a generation twice. So did Logback's, and logrotate's `renamecopy`.

**Cause.** The glob made the temporary file a log of its own.

**Fix.** A compressed `.tmp` file waits while its source stands beside it, and a plain one may be copied to its final name.

**Cost.** None.

**Test.** `TestRotationThroughATemporaryName` in `internal/write/ship`.
