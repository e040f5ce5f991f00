# `ship` reports a loss when an empty log is compressed

State: fixed

**Found by** a test of the real programs.

**How it showed.** After `gzip <a.log >a.log.1.gz; rm a.log`, it exited 1.

**Cause.** An empty archive stood for the log only if it had kept the log's time. One named `a.log.gz` also passed for a copy of the next log.

**Fix.** An empty generation that was written after the log was first seen stands for it too.

**Test.** `TestCompressingAnEmptyLogLosesNothing` in `internal/write/ship`.
