# After all of a shard's replicas restart, a tail leaves out late lines that it had not read

State: open

**Found by** an independent tester of tails.

**How it showed.** A tail had shown 3,000 batches. While its reader was away, 100 requests dated among those were saved, and each node was restarted in turn. The tail showed none of the 100, and announced a gap.

**Cause.** A repair fetches batches again at new positions. A replica does not remember across a start whether it was repaired, so it doubted all that its log had at the start.

**Fix, in part.** A log takes no batch twice. So if it still has every position of the prefix that the tail passed, whatever lies past that prefix is new.

**Still open.** A log that has a hole, from expiry or from any earlier repair, cannot show that. So the bug remains once a retention has deleted a segment.
The replica's record would have to say where its last repair ended. That was not built.
The tester also saw needless gaps with a cursor of 0.1.0 that had shown diverted batches, since it does not say where they were read.

**Test.** `TestLateLinesAreShownAfterARestart` in `internal/read/explore`, and `TestLateLinesAreShownAfterARestartOfALogThatHasLostItsStart` for what remains.
