# Prose that has the shape of a header gives a plain line a wrong time

State: undecidable

**Found by** the author of the fixes that the table links to.

**How it showed.** A line had no time beside its text, and its first words read as a header. It was stored under the time that they gave, so a complete search for the true one missed it.

**Cause.** Each line was recognised by itself.

**What is fixed.** [The other lines of its layout decide](../../ingest/doubtful-readings.md). For an offset, the time of sending does too.

**The two histories.** A line is the only one of its layout in a request, and is not live. Two programs write the same bytes:

| text | one means | the other means |
| --- | --- | --- |
| [`2027-01-05 10:00:00 +12 apples`](../fixed/bug-number-is-an-offset.md) | a quantity, which is the guess | an offset, and a user's name |
| [`2027-01-05 10:00:00-12-ERROR-boom`](../fixed/bug-number-is-an-offset.md) | an offset, which is the guess | a process's number |
| [`INFO Last backup: 2026-12-15T03:00:00Z was whole`](../fixed/bug-mentioned-date-moves-a-file.md) | a logger's and a function's names, the line's time and its message, which is the guess | a date that the line mentions |

**Safe behaviour.** The line's text is stored as it came, so a search for its words finds it. The guess is counted in `shardlight_intake_guesses_total`, or by a notice of `ship`.

**Limits.** If most lines of a layout start alike, as with a steady `+12 pallets`, that is taken for part of the layout, unless it puts a live line in the future. The same bytes come from a server at that offset.
A lone `+03 up` that is just three hours old is taken for a live line with no offset. A [rare layout](../../ingest/doubtful-readings.md#minorities) may be outvoted. All three are counted.
A lone `+12 up` that is just 12 hours old is not, since it equals a live quantity. A sender's own `time`, or `--time-format`, settles it.

**Tests.** `TestNoMessageChangesWhatItsLayoutSays` in `internal/write/ship/parse`, and `TestNeighboursSettleAnOldLine` and `TestTheSendingSettlesALoneLiveLine` in `internal/write/intake`.
`TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted` in `internal/write/intake` shows what remains.
