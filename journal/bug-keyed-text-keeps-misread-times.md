# A keyed request's plain line may take a time from its message

State: open

**Found by** the author of the fixes for [payloads](bug-payload-gives-the-time.md), [signed numbers](bug-number-is-an-offset.md) and [labelled dates](bug-mentioned-date-moves-a-file.md).

**How it shows.** A request has an `Idempotency-Key`, or is a `_bulk` with `_id`s, and gives a line no time beside its text. The text is of a kind that was misread. The line is stored under the wrong time, as before.
`ship` gives every line a time, so it is not affected.

**Cause.** A batch's ID depends on its lines' times, and a gateway cannot tell a new request from the retry of one that an earlier release saved. With the right time, that retry would be stored twice, and would bring back deleted lines.

**What failed.** A gateway was built that reads a request twice, and gives the lines of the new reading the batch IDs of the old. a6ec326 saved a line under a time three days early, and the cluster was upgraded.
The retry was stored too: a search returned one line ID under both times, and a count said 2. A replica looks for a batch only in the segments whose times hold the batch's first, so the ID alone does not find it. It was not kept.

**Left to try.** What is left for [indented objects](bug-keyed-indented-objects-are-fragments.md), which have the same cause.

**Test.** `TestWhatFollowsAKeyedLinesTimeDoesNotMoveIt` in `internal/write/intake`. `TestAKeyedRequestKeepsTheTimesThatEarlierReleasesGaveIt` holds the old reading in place.
