# `status` calls a cluster healthy whose disks are full, until a write is tried

State: fixed

**Found by** an independent tester, in passing.

**How it showed.** Three disks of an idle cluster were filled by another program. `status` warned that they were over 80% full, but said
"is healthy" and exited 0, as `status --wait` would. Every write would have been refused.

**Cause.** A replica learned that its disk was full only by refusing a write, and control goes by the replicas' reports.

**Fix.** Each heartbeat has the disk's figures. `status` takes a proven replica on a full disk as unable to write, and names the node, even one whose replicas have been dropped. Placement does not.

**What failed.** The first version had the node report such replicas as failing. Control then dropped them after 3 s, with no spare to copy to, and another node's death stranded the shard beside a whole copy.
With three full disks it never dropped a dead member, so a restarted one could not prove itself. An independent tester of the core found both, and that report was taken back.

**Not covered.** A node's own metric of a failing replica still waits for a write. A replica that does refuse a write [is dropped](../open/bug-pair-needs-both.md), as before.

**Test.** Three cases of `TestStatusSaysWhatIsWrong` in `internal/cluster/diagnose`. On real processes, searches stay complete in both of the tester's cases.
