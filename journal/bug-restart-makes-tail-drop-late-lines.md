# After all of a shard's replicas restart, a tail leaves out late lines that it had not read

State: open

**Found by** an independent tester of tails.

**How it showed.** A tail had shown 3,000 batches. While its reader was away, 100 requests dated among those were saved, and each node was restarted in turn. The tail showed none of the 100, and announced a gap.

**Cause.** A repair fetches batches again at new positions. A replica does not remember across a start whether it was repaired, so it doubted all that its log had at the start.

**Fix, in part.** A log takes no batch twice. So if it still has every position of the prefix that the tail passed, whatever lies past that prefix is new.

**Still open.** A log that has a hole, from expiry or from any earlier repair, cannot show that. So the bug remains once a retention has deleted a segment.
The replica's record would have to say where its last repair ended. That was not built.
The tester also saw needless gaps with a cursor of 0.1.0 that had shown diverted batches, since it does not say where they were read.

An independent tester of that fix found two more forms, with no hole in any log. No fix was tried, and neither has a test of its own.

- A tail followed a backfill of 500 requests a second through three quick rolling restarts, and left out 13 to 28% of it, with gaps. Nothing settles for 8 s after a start, so the cursor forgets
  batches under old incarnations of several logs. Each replica then knows only its own, and `mayBeForgotten` needs one that knows them all.
- When one node then came back empty, the tail showed only 72 to 167 of 200 new late lines after 45 s of health. `adopt` moves only settled spans, so nothing clears that node's. At a higher rate one rolling restart was enough. A new tail is the way out.

**Test.** `TestLateLinesAreShownAfterARestart` in `internal/read/explore`, and `TestLateLinesAreShownAfterARestartOfALogThatHasLostItsStart` for what remains.
