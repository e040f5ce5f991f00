# A passing refusal of `If-Match` leaves an hour's uploads unfenced

State: fixed

**Found by** an independent test of [the trial of `If-Match`](bug-late-delete-removes-segment.md), before its release.

**How it showed.** A store answered that condition with 403 for 0.2 s. A later upload went without it, and landed after its lines were called erased.

**Cause.** One refused trial held for an hour.

**Fix.** A refusal holds only for as long again as the store has been refusing, up to an hour. Uploads in that time are still unfenced.

**Test.** `TestUploadsAreFencedAgainAfterAPassingRefusal` in `storage/objstore`.
