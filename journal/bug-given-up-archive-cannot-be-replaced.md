# An archive whose store is gone for good cannot be replaced

State: open

**Found by** an independent test of [the fix for a waiting recovery](bug-apply-leaves-archive-during-recovery.md).

**How it shows.** The store fails for good, and a shard loses its disks. After the second `accept-loss`, `apply` refuses a new, empty `url`. If another shard has cold lines, it refuses `archive: {}` too, and every search stays partial. 0.3.1 refuses the same.

**Cause.** `archiveNeeds` still asks for a copy on behalf of a shard that has given up the archive. And `accept-loss` gives up no other shard's cold lines in a store that does not answer.

**Why it is left.** An outage looks the same, so giving those lines up needs a consent of its own. Without cold lines, `archive: {}` passes.

**Test.** `TestAnEmptyStoreCanReplaceAnArchiveThatWasGivenUp` in `server/gateway` is expected to fail. It covers the new `url` alone.
