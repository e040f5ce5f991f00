# A busy tail leaves out late lines around an outage, with a gap

State: open

**Found by** a review of the documented gaps, and an independent tester of the core.

**How it showed.** A tail has shown more batches than its cursor lists. A new line that is as old as those is left out, with a
gap, if it is diverted. So is one that comes after the tail has forgotten diverted batches, after a loss, or from before the
retention in a tail that is older than that. With a retention of 30 s and many late lines, a run under faults left out 2,701 of
126,625 lines this way, and repeated none.

After an outage that diverted 12,000 matching batches, a tail on a cluster that was healthy again showed 43 of 100 lines that a host had
written during it. [Beside a wrong clock](bug-tail-skips-beside-wrong-clock.md), lines on time are left out for the same cause.

**Cause.** In those cases no position in a log shows whether the batch is a retry of one that was shown. A bounded cursor has only
the span of the forgotten timestamps.

**Fix.** None that is whole. The cursor now lists 1,024 settled batches, and up to 8,192 while a shard is down or behind, and
[lines dated ahead are kept apart](bug-tail-skips-diverted.md). So only a busy tail is affected. A search finds the lines.

**What failed or was guessed wrong.** Two ways were reasoned about, and not built. Holding the line back until its home can be
asked does not cover a first copy on another stand-in. A Bloom filter in the cursor only moves the limit.

Giving a diverted batch a place in its home's log, so that it settles like any other, was built. The tail then repeats a retry that
reaches the home later, as `TestLateRetryIsNotRepeated` shows.

A way that may be whole, and was not tried for want of time: ask every shard whether it holds the doubtful batch, and hold the tail's place
until all have answered. It would not help after an expiry or a loss, when the first copy is gone.

**Cost.** None.

**Test.** `TestABusyTailShowsLateDivertedLines` in `internal/read/explore/forget_test.go`, which is expected to fail.
