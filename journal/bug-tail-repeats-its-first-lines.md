# A tail repeats its first lines, if they were dated before it began and are resent as they expire

State: open

**Found by** an independent tester of the core.

**How it shows.** A tail starts, and keyed lines are at once saved through a gateway that is 1.8 s behind. The tail shows them, and forgets them after 1,024 more batches.
They are sent again once the horizon has passed their arrival, and before it passes the tail's start. Resumed from its cursor, the tail shows all 20 again, with no gap. With a right clock it announces a gap. Searches and counts are right.

**Cause.** `mayHaveExpired` takes all that a tail has shown to have arrived after it began. An arrival can be earlier by a gateway's clock, and, by reading, because the write was held or lay on one cut-off replica.

**Left to try.** No fix was built, for lack of time. The cursor could keep the earliest arrival that it has shown, which needs a new version of its format.
Lowering its start instead would change which batches count as jumped over, and a fixed margin would cover only the clock.

**Test.** `TestABatchThatArrivedBeforeItsTailBeganIsNotRepeated` in `internal/read/explore`.
