# `ship` exits 0 though a glob passes through a directory that it may not read

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `logs/*/*.log` named a closed directory's logs too. They were not sent, and nothing said so. A link that led nowhere was skipped in the same way.

**Cause.** `filepath.Glob` ignores every error but a malformed pattern.

**Fix.** `ship` expands globs itself, and reports each path that it cannot list or follow. The run sends the rest, and exits 1. A pipe that a glob matches gets a notice.

**Test.** `TestWhatAGlobCannotReadIsReported` in `internal/write/ship`.
