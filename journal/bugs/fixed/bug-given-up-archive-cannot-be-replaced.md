# An archive whose store is gone for good cannot be replaced

State: fixed

**Found by** an independent test of [the fix for a waiting recovery](bug-apply-leaves-archive-during-recovery.md).

**How it showed.** The store failed for good, and a shard lost its disks. After the second `accept-loss`, `apply` refused a new, empty `url`. 0.3.1 refuses the same.

**Cause.** `archiveNeeds` still asked for a copy on behalf of a shard that had given up the archive.

**Fix.** Such a shard needs nothing of the next archive, and recovers whatever that has. [Other shards' cold lines still need a copy](../open/bug-dead-store-with-cold-lines-cannot-be-left.md).

**Test.** `TestAnEmptyStoreCanReplaceAnArchiveThatWasGivenUp` in `internal/server/gateway`.
