# A full store could not erase a delete

State: fixed

**Found by** a review of [the fix for expiry in a full store](bug-full-store-keeps-expired-lines.md).

**How it showed.** The text stayed in a bucket that was at its quota. The replicas reported the store's error, and did not call the delete erased.

**Cause.** Erasing uploads the segment without those lines, commits that, and only then removes the old one. Removing that first would risk the only copy of its other lines.

**Fix.** The archive holds spare objects, which an erasure removes once the store has refused it. New lines are committed only if those are found after the upload, which is otherwise withdrawn. An empty commit frees what failed commits have left.

**Cost.** That room, once for the whole archive, and a listing for each upload. An archive of an earlier release gets it at its next upload.

**Test.** `TestAFullStoreErasesADelete` and the three after it, in `cluster/archive`.

**What went wrong.** On real processes the text went, but `status` never said so: each refused upload renewed the wait for late ones. That wait now spares the deletes that the upload had applied.
