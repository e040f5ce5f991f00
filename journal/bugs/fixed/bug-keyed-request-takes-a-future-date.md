# A keyed request's lines take a far-off date from a message

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** A request had a key, no `sent_at`, and the line `2030-01-01 00:00:00 certificate expires`. That and its undated neighbours were stored in 2030.

**Cause.** [The earlier fix](bug-message-dates-its-neighbours.md) needs a time of sending, and such a request has none.

**Fix.** From cluster version 5, the arrival serves to pass over such a date, if another line has a time to lend. No line takes the arrival itself, so a retry gets the same times.

**Cost.** A retry is stored twice if the date has come within a day meanwhile, or if it crosses the raising of the cluster version.

**Test.** `TestADateFarAheadMovesNoLineOfAKeyedRequest` in `internal/write/intake`.
