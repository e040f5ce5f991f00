# `ship` reports the loss of a log that it has read from a shared tar archive

State: open

**Found by** an independent tester of `ship`, in random histories of the real programs.

**How it shows.** Between two runs, two logs are renamed, and packed with `tar --remove-files` into an archive that `ship` is given too. Each line is stored once, but the run says that the archive's second log is gone, and exits 1.

**Cause.** Not confirmed. The member's sent lines are skipped, but its log's cursor seems to stay idle, as if no copy had been found.

**Why it stays.** No fix was built. A cursor that is given up wrongly would hide a real loss.

**Test.** `TestLogsThatAreRenamedIntoOneTarAreNotReportedAsLost` in `internal/write/ship` is expected to fail.
