# An upload that landed after its timeout left deleted text in the store

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The store completed an upload 45 s late. Its lines had been uploaded again and deleted, and `status` said erased.

**Cause.** One sweep followed a failed upload, 3 s later.

**Fix.** Sweeps follow each erasure and each failed upload at doubling intervals, on every replica, since the uploader may have died. After a failed upload no new delete counts as erased for 2 minutes.

**Cost.** About 13 more listings on each replica after a delete or a start.

**What remains.** Nothing bounds a store's lateness. [A later object](bug-very-late-upload-follows-erasure.md) stays for about as long as it was late. An empty object under the failed name would fence it, but a killed node, or the library's own retry, leaves no name to fence.

**Test.** `TestAnUploadThatLandsLateIsRemoved`.
