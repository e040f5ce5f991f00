# A keyed request's plain line may take a time from its message

State: open

**Found by** the author of the fixes for [payloads](bug-payload-gives-the-time.md), [signed numbers](bug-number-is-an-offset.md) and [labelled dates](bug-mentioned-date-moves-a-file.md).

**How it shows.** A request has an `Idempotency-Key`, or is a `_bulk` with `_id`s, and gives a line no time beside its text. The text is of a kind that was misread. The line is stored under the wrong time, as before.
`ship` gives every line a time, so it is not affected.

**Cause.** A batch's ID depends on its lines' times, and a gateway cannot tell a new request from the retry of one that an earlier release saved. With the right time, that retry would be stored twice, and would bring back deleted lines.

**Left to try.** What is left for [indented objects](bug-keyed-indented-objects-are-fragments.md), which have the same cause. It was not built.

**Test.** `TestWhatFollowsAKeyedLinesTimeDoesNotMoveIt` in `internal/write/intake`. `TestAKeyedRequestKeepsTheTimesThatEarlierReleasesGaveIt` holds the old reading in place.
