# An upload that landed over 2 minutes late could follow "erased"

State: fixed

**Found by** a review of [the fix for late uploads](bug-late-upload-outlasts-erasure.md).

**How it showed.** `status` called a delete erased, and then the store completed an old upload with its text. No search read that object.

**Cause.** Nothing bounds a store's lateness, and a sweep could not see an upload that was under way.

**Fix.** An upload makes an empty object, checks that the catalog can still add its name, and replaces it by `If-Match`. Any later sweep sees that object, and by removing it makes the upload fail. In a directory the unfinished file serves.
The wait of 2 minutes and the repeated sweeps stay, for stores that pass over the condition or refuse it.

**Cost.** Four small requests more for each segment and each object of an index.

**Test.** `TestNoUploadLandsAfterItsLinesAreCalledErased` and `TestAReplicaThatWakesAfterAnErasureUploadsNoText` in `cluster/archive`, and `TestAnArchiveInSeaweedFS`.

**Wrong guesses.** A store that refuses `If-Match` may refuse any overwriting, so there no placeholder is made. Removing it first [lost lines](bug-late-delete-removes-segment.md). Keeping an empty object under each failed name would need a killed node to have recorded that name.
