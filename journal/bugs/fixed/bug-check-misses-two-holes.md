# `restore --check` says nothing of a missing part, or of lines that expired between two backups

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A full backup and only one of the next day's two parts passed the check in silence, and about half of that day's lines were not restored.
So did two backups that overlapped, though a mistaken retention had taken every line between them.

**Cause.** The check looked at each shard's backups alone, and only at the times that `--since` had asked for.

**Fix.** A shard is named if [another has had a round of backups more](bug-staggered-parts-look-missing.md). A manifest has the horizon, and a time that only the horizon left uncovered is named too.

**What was weighed.** Neither is refused, as a gap is. Parts may be restored one at a time, and no further backup could supply lines that have expired.

**Cost.** One more key in the manifest. A backup of an earlier release lacks it, so its expired lines are not named.

**Test.** `TestCover` and `TestACheckNamesLinesThatExpiredBetweenTwoBackups` in `internal/cluster/backup`.
