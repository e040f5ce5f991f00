# A removal that the store carries out late takes a cold segment

State: fixed

**Found by** an independent test of [the fix for late uploads](bug-very-late-upload-follows-erasure.md), before its release.

**How it showed.** On a store without `If-Match`, one `DELETE` got 504, and was carried out 5 s later. The only copy of 1,000 lines went with it.

**Cause.** Where the store refused the condition, an upload removed its placeholder, and then created the same name.

**Fix.** No name is committed for which a removal was sent. A node tries the condition on an object of its own, and makes no placeholders in a store that refuses it. That takes four small requests after a start, and [before each upload](bug-refused-trial-ends-fencing.md) to such a store.

**Test.** `TestAStoreThatRefusesIfMatchStillTakesUploads` in `storage/objstore`.
