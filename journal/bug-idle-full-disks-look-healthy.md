# `status` calls a cluster healthy whose disks are full, until a write is tried

State: fixed

**Found by** an independent tester, in passing.

**How it showed.** Three disks of an idle cluster were filled by another program. `status` warned that they were over 80% full, but said
"is healthy" and exited 0, as `status --wait` would. Every write would have been refused.

**Cause.** A replica learned that its disk was full only by refusing a write, and control goes by the replicas' reports.

**Fix.** The node already reads the free space each second. While the disk is full, it reports each proven replica as failing. Unproven ones
are left alone, since control takes a failing replica with no epoch for one that cannot be opened. `status` also names a node as unable to write from
its disk's figures, which covers one whose replicas have been dropped.

On real processes with three full disks, `status` exits 3 and searches stay complete, also after a node's restart. It exits 0 within 2 s of there being room.

**Cost.** Control drops a replica on a full disk after 3 s in an idle cluster too, as it does in one that is written to.

**Test.** `TestAFullDiskIsReportedBeforeAnyWrite` in `internal/server/node`, and a case of `TestStatusSaysWhatIsWrong` in `internal/cluster/diagnose`.
