# `ship` reports the loss of an empty log under logrotate's `renamecopy`

State: open

**Found by** an independent tester of `ship`, beside the real logrotate.

**How it shows.** An empty log is renamed, copied and deleted between two runs. The second says that it is gone, and exits 1, though nothing is lost.
An earlier generation with lines hid this, until [such a generation stopped hiding real losses](../fixed/bug-ship-old-generation-hides-empty-logs-loss.md).

**Cause.** An empty copy has no text to know it by, and does not keep the log's time.

**Why it stays.** No fix was built. The same files are left if an empty log is copied, gets lines and is then deleted, and a false report costs less than a silent loss.

**Test.** `TestAnEmptyLogThatIsRenamedAndCopiedIsNotReportedAsLost` in `internal/write/ship` is expected to fail.
