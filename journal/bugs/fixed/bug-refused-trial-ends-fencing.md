# A passing refusal of `If-Match` leaves an hour's uploads unfenced

State: fixed

**Found by** an independent test of [the trial of `If-Match`](bug-late-delete-removes-segment.md), and another of the first fix.

**How it showed.** A store answered that condition with 403. An upload went without it, and landed after its lines were called erased.

**Cause.** Any 400, 403 or 405 passed for proof that the store lacks the condition, and the verdict was kept.

**Fix.** An upload goes unfenced only if the store has just shown that the condition is what it refuses. Otherwise it fails, and is tried again.

| the trial gets | it is proof |
| --- | --- |
| 501, no ETag, or a failure of the condition though it is true | at once |
| 400 or 405 | three times running, each just after a write without `If-Match` has worked |
| 403 | likewise, and only if a new object without `If-None-Match` is forbidden too. That is a bucket's policy |

**Cost.** A store that lacks the condition gets 4 to 15 small requests before each upload. One that forbids `If-Match` alone takes no upload until it allows it.

**Wrong guesses.** The first fix kept a refusal for as long again as the store had been refusing. With 403s during four flushes, the erased segment still came back.
An empty object under each failed name would fence any store by `If-None-Match`. But those must stay for ever, and a store that fails for a day would gather thousands.

**Test.** `TestUploadsWaitWhileIfMatchIsForbidden`, `TestNoRunOfRefusedWritesEndsFencing` and `TestUploadsAreFencedAsSoonAsTheStoreCan` in `storage/objstore`.
