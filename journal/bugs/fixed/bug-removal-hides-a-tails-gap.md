# After a dataset's removal, a resumed tail misses expired lines with no gap

State: fixed

**Found by** an independent test of tails.

**How it showed.** A dataset was removed. Tails then disconnected, missed lines of another that is kept for 2 s, and resumed just after those had expired. About 4% got neither the lines nor a gap.

**Cause.** While another dataset's horizon is later, a hole in the log shows nothing, and the gateway goes by the horizon. It compared whole seconds, and so missed a horizon within the second of the last poll.
A removed dataset's horizon, which lies ahead, also made a tail count as caught up until then.

**Fix.** The horizon is compared exactly with the last poll's time rounded down. A tail never counts as caught up beyond the present.

**Cost.** With a retention of about a second, a tail that keeps up can announce needless gaps.

**Test.** `TestAHorizonJustPastTheLastPollIsAGap` in `internal/read/explore`.
