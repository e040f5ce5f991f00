# A node that restarts on a full disk cannot answer

State: open

**Found by** a review of the guarantees.

**How it showed.** It cannot store the batches that it missed, so it never proves itself. Its peers answer for it, and the shard is missing if one of
them is away.

**Cause.** A proof must be on the disk, and a full one has only the zeros at the end of its log and the ballast.

**What a fix needs.** A proof that rests on batches in memory, with a bound on that memory. It has not been tried.

**Test.** `TestAReplicaThatRestartsOnAFullDiskCatchesUp` in `internal/replication/replica`.
