# Lines that are restored while senders write stay for up to twice the retention

State: open

**Found by** an independent tester of the operator's tools.

**How it showed.** With a retention of 60 s, 20,000 lines that were restored beside live traffic were still found 112 s after their arrival. With no traffic they went after 72 s.

**Cause.** Restored and live batches share segments, and a segment goes when its last batch to arrive has expired. A trim drops only the expired start of a log.

**What failed.** Trimming every segment that has an overdue batch was built, and the lines went after 72 s. But a segment's positions have no holes, and no merge spans one. So each run of
live batches between two restored ones becomes a file of its own. A restore of about 3 s left a replica with 92 files, against 10. At that rate one of an hour would leave 100,000
open files for each replica, for most of a retention. That is worse than keeping lines too long, so it was dropped.

**What a fix needs.** Segments that can lack some of their positions, which changes their format, and every reader that takes a batch's number for its place.
Blanking the expired batches in place, as a delete does, would keep their positions. But only a delete's record hides blanked lines, so searches would return them empty.
That was not built.

**Test.** `TestLinesRestoredBesideLiveOnesExpireInTime` in `internal/storage/store`.
