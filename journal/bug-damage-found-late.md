# A damaged copy counts as good for up to a day

State: open

**Found by** a review of the guarantees.

**How it showed.** After a bit is flipped in a segment that no search reads, `status` says healthy until the scrub comes round. If both other copies
are lost meanwhile, so are the lines. Damaged bytes are never served.

**Cause.** Damage shows only when the bytes are read, and the scrub reads everything about once a day.

**What a fix needs.** A quicker scrub narrows the window at the cost of reading every disk more often. No pace closes it.

**Test.** `TestDamageThatNobodyReadsIsFoundWithinTheHour` in `internal/storage/store`.
