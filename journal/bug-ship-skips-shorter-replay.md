# `ship` takes a replay that was cut short for a copy of the next

State: undecidable

**How it shows.** A job prints eight or more old dates, and dies. Its log is copied and truncated, and the job runs again and gets further, all between two looks. The lines that both runs printed are stored once.

**Why no fix is possible.** These histories leave the same names, bytes and order of times.

| new lines | a copy |
| --- | --- |
| `head -8 old > app.log; cp app.log app.log.1; head -16 old > app.log` | `head -8 old > app.log; cp app.log app.log.1; sed -n 9,16p old >> app.log` |

**Safe behaviour.** The file is skipped, with a notice that names it and says how to send it. Its text, times included, is stored from the longer run, so only the count is short.
Sending it was rejected: every backup of a log that is being fetched or backfilled would repeat, and that is far more common. A copy with a current date gets no such notice.

**Test.** `TestASkippedCopyThatMayBeAnEarlierReplayIsReported` in `internal/write/ship` runs both histories.
