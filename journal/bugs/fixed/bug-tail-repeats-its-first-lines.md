# A tail repeats its first lines, if they were dated before it began and are resent as they expire

State: fixed

**Found by** an independent tester of the core.

**How it showed.** A tail starts, and keyed lines are at once saved through a gateway that is 1.8 s behind. The tail shows them, and forgets them after 1,024 more batches.
They are sent again once the horizon has passed their arrival, and before it passes the tail's start. Resumed from its cursor, the tail shows all 20 again, with no gap. With a right clock it announces a gap. Searches and counts are right.

**Cause.** `mayHaveExpired` took all that a tail has shown to have arrived after it began. An arrival can be earlier by a gateway's clock, and, by reading, because the write was held or lay on one cut-off replica.

**Fix.** The cursor keeps how long before the tail's start the earliest batch that it has shown arrived, and the tail announces a gap from when the horizon passes that.
The number is written as a batch shown in part, under a tag that no batch has. Earlier releases so read the cursor and pass the number on.

**What failed.** The first version took an arrival in milliseconds for one in nanoseconds, and its test asked only for a gap. A second independent tester found that a new tail
under any retention then left out 300 of 300 lines with old timestamps. No release had that.

**What was weighed.** Lowering the tail's start would change which batches count as jumped over, and a fixed margin would cover only the clock.

**Cost.** 9 bytes in a cursor. A tail that has shown restored lines may announce such a gap as soon as those expire. What a gateway of an earlier release has shown is not in the number.

**Test.** `TestABatchThatArrivedBeforeItsTailBeganIsNotRepeated` and `TestATailThatIsYoungerThanTheRetentionShowsOldLines` in `internal/read/explore`.
