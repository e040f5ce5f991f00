# A damaged copy counts as good for up to a day

State: undecidable

**Found by** a review of the guarantees.

**How it showed.** After a bit is flipped in a segment that no search reads, `status` says healthy until the scrub comes round. If both other copies
are lost meanwhile, so are the lines. Damaged bytes are never served.

**Cause.** Damage shows only when the bytes are read, and the scrub reads everything about once a day.

**The two histories.** A disk that has changed a bit tells nobody. Until that byte is read, the node's every input is the same as with a sound disk.
So the window is at least the time that it takes to read the whole disk. For three replicas of 80 GB that is 20 minutes at 200 MB/s, with nothing left for
searches. Counting unread copies as bad would make every shard unhealthy for good.

**What failed or was guessed wrong.** Damage matters once another copy has gone, so a change scrubbed a shard's remaining copies first when it had lacked a member for a minute.
An independent tester of it damaged both of those copies, and kept the sound third away for 140 s. Both were found at once, with nothing to mend them from, and the shard then
needed `accept-loss` although the third returned with every line. Without the change that outage heals, so it was undone.

A rest in proportion to the data was only reasoned about. It would pass the test, whose store is tiny, and change nothing on a full node.

**Safe behaviour.** Damaged bytes are never served. `status` and `shardlight_store_last_scrub_timestamp_seconds` give the time since which every file has been checked.

**Test.** `TestNoScrubIsReportedAfterDamageThatItMissed` in `internal/storage/store`.
