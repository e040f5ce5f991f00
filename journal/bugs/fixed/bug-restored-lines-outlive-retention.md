# Lines that are restored while senders write stay for up to twice the retention

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** With a retention of 60 s, 20,000 lines that were restored beside live traffic were still found 112 s after their arrival. With no traffic they went after 72 s.

**Cause.** Restored and live batches share segments, and a segment goes when its last batch to arrive has expired. A trim drops only the expired start of a log.

**What failed.** Trimming every segment that has an overdue batch was built, and the lines went after 72 s. But a segment's positions have no holes, and no merge spans one. So each run of
live batches between two restored ones becomes a file of its own. A restore of about 3 s left a replica with 92 files, against 10. At that rate one of an hour would leave 100,000
open files for each replica, for most of a retention. That is worse than keeping lines too long, so it was dropped.

Emptying the overdue batches in place was built next. A batch of no lines keeps its position, today's format can hold one, and all 50 of the test's batches lost their lines.
But every reader takes such a batch for the real one. A store claimed to show all 50, so a count would drop their live diverted copies. One that was read back and given a new arrival, as a backup and a restore do,
made another store take the real batch for a repeat, and keep none of its lines. Nodes of earlier releases would do both with a segment that they had copied. That trades a late deletion for a loss, so it was dropped too.

**Fix.** Segments can now lack some of their positions, as datasets needed. One of only the default dataset records its earliest arrival too, and is trimmed once that is overdue. Its pieces merge across the holes.

**Cost.** Such a segment is rewritten up to five times. One that release 0.3.1 or an earlier one wrote still goes only as a whole, unless it is merged first.

**Test.** `TestLinesRestoredBesideLiveOnesExpireInTime` in `internal/storage/store`.
