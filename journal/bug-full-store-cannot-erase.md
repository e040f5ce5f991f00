# A full store cannot erase a delete

State: open

**Found by** a review of [the fix for expiry in a full store](bug-full-store-keeps-expired-lines.md).

**How it shows.** The text stays in a bucket that is at its quota. The replicas report the store's error, and do not call the delete erased.

**Cause.** Erasing uploads the segment without those lines, commits that, and only then removes the old one.

**Left to try.** Keep an object as a reserve, and remove it to make room. Removing the old segment first would risk the only copy of its other lines.

**Test.** `TestAFullStoreErasesADelete` in `cluster/archive`.
