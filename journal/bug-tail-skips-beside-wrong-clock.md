# Beside a sender whose clock is ahead, a tail leaves out lines that are on time, with a gap

State: open

**Found by** an independent tester of tails.

**How it showed.** One sender was 30 s ahead, at 150 requests a second. A minute later a shard went down, and the tail showed 117 of
200 lines that were on time. In a second case 24,000 requests came during an outage, dated 60 s ahead. With the cluster
healthy again, the tail showed 91 of 200. Both announced a gap, and a search found every line.

**Cause.** The cursor listed 2,048 batches that are dated ahead, and had only the span of the others' timestamps. The present
reaches that span. A new batch in it cannot be told from a retry if it is diverted, or if the forgotten ones were.

**Fix.** In part. Batches dated up to 10 minutes ahead now have all of the cursor's spare room, which is about 7,000 batches. The
first case shows 200 of 200. That only moves the limit: a clock 2 minutes ahead at that rate passes it, and the second case still shows 103 of 200.

**What failed or was guessed wrong.** Two ways to decide without a list were built, and each repeated a line. One took a batch that is on time
when it arrives for a new one, but a retry can come just as its time does (`TestThePresentPassesBetweenTwoWrongClocks`). The other gave
diverted batches a place in their home's log (`TestLateRetryIsNotRepeated`).

[Asking every shard for the doubtful batch](bug-busy-tail-skips-late-lines.md) may mend both cases. It needs a new request, and was not built for want of time.

**Cost.** Beside a busy sender that is a little ahead, a cursor can reach its 150 KB on a healthy cluster.

**Test.** `TestASteadyClockThatIsALittleAheadAffectsNoOthers` in `internal/read/explore/forget_test.go`. There too,
`TestASteadyClockThatIsFarAheadAffectsNoOthers` and `TestDivertedLinesDatedAheadAffectNoLaterOnes` are expected to fail.
