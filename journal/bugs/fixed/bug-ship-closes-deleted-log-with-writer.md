# `ship --follow` closes a deleted log that its program still writes

State: fixed

**Found by** a test of the real programs.

**How it showed.** A log was removed by `rm`, or by logrotate's `compress`, while its program kept it open. After 10 s of silence all later lines were lost, with no notice and exit 0.

**Cause.** Silence alone decided that a deleted file was finished.

**Fix.** It stays open while the kernel shows a writer, with a notice, and a run that ends meanwhile fails. Where writers are hidden, as for another user's file, it stays until the next log is written, or for an hour of silence, which ends with a notice.

**Cost.** With hidden writers, a deleted log can keep its room on the disk for that hour.

**What is left.** With hidden writers, a second program that keeps the old file after the first has moved on still has only 10 s.

**Tests.** `deleted_test.go` in `internal/write/ship`.
