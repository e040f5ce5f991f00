# An export that stops early says that nothing can follow

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** An export whose shard stalled ended at 2,048 of 300,000 lines, partial and with no `next`.

**Cause.** The merge excluded the shard, ran out of other lines, and took that for the end.

**Fix.** The export ends at that shard's watermark, with a `next`. See [partial exports](../../searching/partial-exports.md).

**What failed or was guessed wrong.** A cursor with a position for each shard was written and dropped, since it broke the order of pages.

**Cost.** The other shards' later lines wait for the next request.

**Test.** `TestPartialExportResumesInOrderWithEachLineOnce` in `internal/read/search`.
