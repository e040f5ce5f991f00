# A keyed request's plain line may take a time from its message

State: fixed

**Found by** the author of the fixes for [payloads](bug-payload-gives-the-time.md), [signed numbers](bug-number-is-an-offset.md) and [labelled dates](bug-mentioned-date-moves-a-file.md).

**How it showed.** A request had an `Idempotency-Key`, or was a `_bulk` with `_id`s, and gave a line no time beside its text. Text of a kind that earlier releases misread was still stored under the wrong time.

**Cause.** A batch's ID depends on its lines' times, and a gateway cannot tell a new request from the retry of one that an earlier release saved. So keyed requests kept the old rules on purpose.

**What failed.** A gateway was built that reads a request twice, and gives the lines of the new reading the batch IDs of the old. a6ec326 saved a line under a time three days early, and the cluster was upgraded.
The retry was stored too: a search returned one line ID under both times, and a count said 2. A replica looked for a batch only in the segments whose times hold the batch's first, so the ID alone did not find it.

**Fix.** [A key never changes how a body is read](../../ingest/one-reading.md). Such a retry that crosses an upgrade is stored in both forms.

**Test.** `TestAKeyNeverChangesTheReading` and `TestWhatFollowsALinesTimeDoesNotMoveIt` in `internal/write/intake`.
