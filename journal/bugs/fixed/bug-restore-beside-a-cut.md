# A restore just after a network cut loses lines that are acknowledged later

State: fixed

**Found by** an independent tester of the core.
**How it showed.** Two replicas and a gateway were cut off within 2 s before `restore`. They went on acknowledging, and answered complete without the other side's lines.
Release 0.1.0 deleted their lines when the cut healed.
**Cause.** A restore recorded its doubt by starting every shard over, as `accept-loss` does. Ten seconds later control re-formed the shard without its silent majority.
**Fix.** `Shard.Question` records the doubt in a new epoch with the same members. The shard never stops serving, and only the usual transitions can drop a member.
**Cost.** None. A restore no longer interrupts the shards.
**Test.** `TestARestoreLeavesEveryShardServingOnItsMembers` in `internal/cluster/control/restore_test.go`.

**Since then,** a restore has come to [need an empty target](../../cluster/restore.md), and the test is `TestARestoreIsUnfinishedUntilEachOfItsBackupsIsSaved`.
