# `ship` reports the loss of a log that it has read from a shared tar archive

State: fixed

**Found by** an independent tester of `ship`, in random histories of the real programs.

**How it showed.** Between two runs, two logs are renamed, and packed with `tar --remove-files` into an archive that `ship` is given too. Each line is stored once, but the run says that the archive's second log is gone, and exits 1.

**Cause.** Not confirmed. The member's sent lines are skipped, but its log's cursor seems to stay idle, as if no copy had been found.

**Fix.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) leaves an archive that starts with a log unread, so the report is true. If an archive is sent whole, a log whose sent text a member has by checksum is not reported as lost.

**Test.** `TestAnyOtherNamedTarArchiveIsSentWhole` in `internal/write/ship`.
