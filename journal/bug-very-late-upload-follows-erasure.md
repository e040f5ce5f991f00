# An upload that lands over 2 minutes late can follow "erased"

State: open

**Found by** a review of [the fix for late uploads](bug-late-upload-outlasts-erasure.md).

**How it shows.** `status` calls a delete erased, and then the store completes an old upload with its text. No search reads that object. A sweep removes it, after about as long as it was late.

**Cause.** Nothing bounds a store's lateness, and a replica waits only 2 minutes after a failed upload.

**Left to try.** Put an empty object under the failed name, and keep it. A killed node would need to have recorded each name before its upload.

**Test.** `TestNoUploadLandsAfterItsLinesAreCalledErased` in `cluster/archive`.
