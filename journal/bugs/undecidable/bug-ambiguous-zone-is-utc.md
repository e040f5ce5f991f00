# Times in `CST` or `IST` are stored hours off

State: undecidable

**Found by** a review of the documents.

**How it showed.** `2026-01-06 10:00:00 CST` was stored as 10:00 UTC, so a search of the last 30 minutes missed a line of that moment.

**Cause.** Several places use those abbreviations, so they counted as no zone, and the request's `zone` applied. Its default is UTC.

**What is fixed.** A time takes the meaning that puts it within 15 minutes of its sending, or of its file's last change. Older lines of that request or file take the same. See [the design](../../ingest/doubtful-readings.md).

**The two histories.** A request with no `zone` arrives on 9 January, and its newest line says `2027-01-05 10:00:00 CST`.

1. A server in Chicago wrote it at 16:00 UTC.
2. A server in Shanghai wrote it at 02:00 UTC.

Both send the same bytes. Shanghai's line that is just 14 hours old is also Chicago's live one. Refusing would lose the line, since shippers drop what gets 400.

**Safe behaviour.** The time is read in the request's `zone`, or UTC. What was written stays in the message or in its field, such as `time_original`. The guess is counted in `shardlight_intake_guesses_total`, or by a notice of `ship`.

**Tests.** `TestTheSendingSettlesALoneLiveLine` and `TestALiveLineShowsWhatTheZoneOfOlderOnesMeans` in `internal/write/intake`, and `TestAFilesLastLineShowsWhatItsZoneMeans` in `internal/write/ship/parse`.
`TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted` in `internal/write/intake` shows what remains.
