# A resumed tail skips expired lines with no gap

State: fixed

**Found by** an independent tester of reads.

**How it showed.** A reader was away for longer than the retention, and a node got a new disk. The shard that was read from that
node showed no gap.

**Cause.** Expiry was known only as a hole in the log, and a replica that never had the lines has none.

**Fix.** The cursor holds the time up to which each shard has been followed. A horizon past that is a gap.

**Cost.** The cursor changes every second. A reader that was away for longer than the retention gets a gap even for a shard that
took no lines.

**Test.** `TestExpiryIsAGapOnAReplicaThatNeverHadTheLines` in `internal/read/explore/forget_test.go`.
