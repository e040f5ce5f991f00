# Times in `CST` or `IST` are stored hours off

State: cannot be fixed

**Found by** a review of the documents.

**How it showed.** `2026-01-06 10:00:00 CST` is stored as 10:00 UTC, and a search of the true time misses it. A JSON record also kept no trace of the zone.

**Cause.** Several places use those abbreviations, so they count as no zone, and the request's `zone` applies. Its default is UTC.

**Why no fix is possible.** Chicago and Shanghai write the same bytes for times 14 hours apart. Taking the reading that is nearest to the arrival would be right for live
lines, wrong for a backlog, and different on a retry. Refusing the line would lose it, since shippers drop what gets 400. Only the sender's `zone` can settle it.

**What was done.** The time as it was written now stays in its field, so such lines can be found, with `time_original:CST`, and nothing is lost.

**Test.** `TestATimeInAnAmbiguousZoneIsNotTakenForUTC` in `cmd/shardlight` is expected to fail. `TestWhichTimeServes` in `internal/write/intake/normal` shows the trace.
