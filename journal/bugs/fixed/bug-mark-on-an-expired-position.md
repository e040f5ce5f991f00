# A restored virtual machine goes unnoticed once the batch in the marked position has expired

State: fixed

**Found by** the author of [the log's tags](bug-revert-outruns-its-mark.md).

**How it showed.** A node is put back with its memory, and fills the position of a mark with a batch that had arrived earlier than the lost one. That batch expires, and the node takes over 4,096 more before the mark comes.
The mark then passed, and a search was complete without the lost batch while its other holder was away. It was shown on replicas with a fake clock, not on real processes.

**Cause.** The tag expires with its batch, and a mark that could not be compared passed.

**Fix.**

- A mark carries the arrival of the batch in its position. If the position has left the log and the horizon has not passed that arrival, the replica lacks the mark. Runs up to the last damage are not judged so.
- A confirmation names the last durable position that expires no sooner than the confirmed batch. So a gateway's mark says something for as long as its batch must be kept.
- A peer's mark may be of a late copy, which expires before the batches below it. A replica that is shown one whose position has expired proves itself again, unless it has copied every peer's log since it filled that position.

**What failed or was guessed wrong.** The first build looked in the log for the saved batch that a gateway's mark names. It missed peers' marks and batches that had been fetched again, and it lengthened a stored mark, which earlier builds could not have read.
The arrival alone was not enough either: a test with a late batch in the marked position of both histories still failed. Counting every expired position as lacking would strand healthy shards, since an idle gateway shows one mark for ever.

**Cost.** A mark grows by 4 or 5 bytes, in bits that earlier builds ignore, and a confirmation by 6. The replica's record has one more field. Marks that pass through an earlier build lose the arrival.
The arrival is rounded down by up to 4.3 s, so a mark stops counting that long before its batch may expire. A replica that has been unable to pull from a fellow member for a whole retention
may prove itself again needlessly, and then waits for that member.
`BenchmarkBarrier` took 12.7, 13.1 and 13.8 µs at 0701e2b, and 13.2, 14.1 and 13.8 µs at 0f0857b, in alternate runs.

The first version [stranded healthy shards](bug-idle-gateway-strands-a-shard.md).

**Test.** In `internal/replication/replica`: `TestRevertedMemoryWhoseMarkedPositionHasExpiredGivesNoWrongAnswer`, `TestAGatewaysMarkOutlivesTheBatchThatItSaved`, and those named `TestAPeersMarkOf…` and `TestAMarkOfAPositionThat…`.
