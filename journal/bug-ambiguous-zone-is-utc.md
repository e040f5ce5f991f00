# Times in `CST` or `IST` are stored hours off, with no notice

State: open

**Found by** a review of the documents.

**How it showed.** `2026-01-06 10:00:00 CST` is stored as 10:00 UTC, and a JSON record keeps no trace of the zone. A search of the true time misses
it.

**Cause.** Several places use those abbreviations, so they count as no zone, and the request's `zone` applies. Its default is UTC.

**What a fix needs.** The zone cannot be guessed, but such a line could keep its original time in a field, and the sender could be told. That has not
been tried.

**Test.** `TestATimeInAnAmbiguousZoneIsNotSilentlyTakenForUTC` in `cmd/shardlight`.
