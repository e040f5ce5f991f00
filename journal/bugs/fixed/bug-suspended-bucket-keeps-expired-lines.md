# A bucket whose versioning was suspended kept expired lines

State: fixed

**Found by** an independent test of [the fix for versioned buckets](bug-versioned-bucket-keeps-erased-text.md).

**How it showed.** Versioning was suspended, and the nodes restarted. Lines from before then expired, and `flush` and `status` were content. But the segment stayed for good, as an older version behind a marker.

**Cause.** A node learned of versions only from a reply with an ID other than `null`. After the restart every object that it read was from after the suspension.

**Fix.** Before a removal, the node creates and removes an empty object, and looks for a marker in the reply. It does so at most once a minute, and not at all once it has seen a version. The reply to the real removal is watched too, in case versioning was turned on within that minute.

**Options that were not taken.** Watching only the real removal is too late: if the keys may not remove versions, or the node dies, the object is hidden from every sweep and the delete is called erased. `GetBucketVersioning` and a listing of versions each need a permission that a bucket without versions has never needed.

**Limit.** Versions that an earlier release hid must be removed by hand, for the reason on that page.

**Test.** `TestARemovalTakesTheTextWhateverTheVersioning`, `TestAnObjectWhoseVersionsCannotBeRemovedIsNotHidden` and `TestAFullBucketWithoutVersionsNeedsNoRightToThem` in `internal/storage/objstore`.
