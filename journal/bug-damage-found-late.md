# A damaged copy counts as good for up to a day

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** After a bit is flipped in a segment that no search reads, `status` says healthy until the scrub comes round. If both other copies
are lost meanwhile, so are the lines. Damaged bytes are never served.

**Cause.** Damage shows only when the bytes are read, and the scrub reads everything about once a day.

**Why no fix is possible.** A disk that has changed a bit tells nobody. Until that byte is read, the node's every input is the same as with a sound disk.
So the window is at least the time that it takes to read the whole disk. For three replicas of 80 GB that is 20 minutes at 200 MB/s, with nothing left for
searches. Counting unread copies as bad would make every shard unhealthy for good.

**What narrows it.** Damage matters once another copy has gone. So when a shard has had fewer than three members for a minute, the scrub reads its remaining
copies first, and damage in one is mended from the other. It stops when the third is back. With control down, no member is dropped, and so this does not happen.

**What failed or was guessed wrong.** A rest in proportion to the data was only reasoned about. It would pass the test, whose store is tiny, and change nothing on a full node.

**Cost.** Up to 8 MiB/s of reading on the two remaining nodes, once for each such spell. A damaged one of the two cannot answer until it is mended, and so neither can the shard.

**Test.** `TestDamageThatNobodyReadsIsFoundWithinTheHour` and `TestTheCopiesThatAreLeftAreScrubbedAtOnce` in `internal/storage/store`.
