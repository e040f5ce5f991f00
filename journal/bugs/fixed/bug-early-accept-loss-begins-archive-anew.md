# An `accept-loss` for emptied nodes begins an unmounted archive anew

State: fixed

**Found by** an independent tester of the operator's tools, as a lead.

**How it showed.** A shard's nodes started with empty disks and no mount. An `accept-loss` that came before the shard was stranded wrote a new archive into the mount point.

**Cause.** With no shard stranded yet, the command went on to the archive, which every replica found empty.

**Fix.** The archive is begun anew only while each shard has most of its replicas up and proven. If a shard then waits to recover, the command and
the doubt [say that it loses its flushed lines](bug-apply-leaves-archive-during-recovery.md).

**Cost.** A stranded shard must be mended or given up before a lost archive can be begun anew.

**Test.** `TestAcceptLossBeginsNoArchiveAnewBesideAShardThatHasLostItsDisks` in `internal/cluster/control/lost_segments_test.go`.
