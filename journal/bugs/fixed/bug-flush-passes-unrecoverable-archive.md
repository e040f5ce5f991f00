# `flush` passed an archive that `recover` could not use

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A delete's record was removed or damaged, or a commit was damaged. Two flushes passed, and a new cluster then recovered nothing.

**Cause.** A flush only listed the commits, and nothing read the deletes' records before a recovery.

**Fix.** Each flush, and the daily check, loads the catalog as a new cluster would. The first shard also reads every record, and stores again those that it has. `recover` reads the commits for up to 3 s before it takes the archive.

**Cost.** A flush reads a snapshot and up to 256 commits on each replica, and every delete's record on three.

**Test.** `TestAFlushPassesOnlyWhatARecoveryCanRead`.
