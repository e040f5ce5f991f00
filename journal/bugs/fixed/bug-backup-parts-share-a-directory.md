# Two parts of a backup in one directory both succeed, and half the lines are gone

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Two `backup DIR --part K/2` commands that started together, as from cron, both exited 0. The second manifest replaced
the first, and `restore --check` and `restore` passed with about half of 400,000 lines.

**Cause.** A backup found the directory empty, asked the gateway, and only then wrote a file. A restore read only what the manifest listed.

**Fix.** A backup locks its directory first. A lock is not enough: NFS keeps a directory's lock on the one machine, and several machines are what parts are for.
So a backup also refuses to finish beside a shard's file that is not its own, or if one of its own has changed size. For directories that are already mixed,
`restore` and `restore --check` count a file that the manifest leaves out as a gap.

**What was weighed.** A shard that is in none of the given backups stays a notice, and is no error. Each machine checks and restores its own part.

**Cost.** None.

**Test.** `TestTwoPartsCannotShareADirectory` and `TestAnotherBackupsFileIsNeverOverlooked` in `internal/cluster/backup`.
