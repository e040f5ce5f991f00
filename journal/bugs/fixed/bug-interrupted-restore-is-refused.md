# A restore that stopped among its deletes is refused when it is run again

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A backup with three deletes went into an empty cluster that had a retention, and the command was interrupted after the first. Run again, it was refused: the deletes might list lines that the cluster had "lost or let expire".

**Cause.** The first run had recorded its doubt. Beside a retention, that says that the cluster may have had older lines, though none had been written.

**Fix.** A restore commits its deletes before it records the doubt, which still precedes the first line.

**Test.** `TestARestoreThatStopsAmongItsDeletesCanBeRunAgain` in `internal/cluster/backup`.
