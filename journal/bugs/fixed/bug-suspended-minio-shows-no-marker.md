# MinIO still kept removed objects while versioning was suspended

State: fixed

**Found by** running [the fix for suspended buckets](bug-suspended-bucket-keeps-expired-lines.md) against MinIO of 2025-01-20. That fix had met only a fake that follows Amazon's manual.

**How it showed.** After a delete and an expiry, a suspended bucket had gained 20 to 43 markers, so the nodes had not seen that it keeps versions. Requests by hand showed that an object from before the suspension stays behind such a marker. A bucket with a recent version passed by luck, since the nodes read that version's ID.

**Cause.** The trial looked for a marker in the reply to a removal. While versioning is suspended, the stores answer like this:

| | a removal's reply shows the marker | a later read shows it | an absent object gets a marker |
| --- | --- | --- | --- |
| SeaweedFS 4.18 | yes | no | yes |
| MinIO | no | yes | no |

**Fix.** Until a bucket has shown a version, each removal is followed by a read, which costs one small request. Reading back only the trial's object would miss a full MinIO, where that object cannot be made.

**Test.** `TestARemovalTakesTheTextWhereOnlyAReadShowsAMarker` in `internal/storage/objstore`.
