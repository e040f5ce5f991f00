# `apply` let an empty archive replace one with cold lines

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The nodes were restarted without the store's keys. `apply` then accepted an empty directory, and a count was partial with 0 of 500.

**Cause.** A node reported only the shards whose archivers ran, and control took silence about a shard for "no cold lines".

**Fix.** A node reports each replica's boundary from its own store, and control refuses unless every replica has spoken.

**Cost.** None.

**Test.** `TestLeavingAnArchiveTakesEveryReplicasWord`.
