# A tail repeats a line that was dated ahead, expired, and was sent again

State: fixed

**Found by** an independent tester of the core.

**How it showed.** With a retention of 40 s, a keyed request dated 20 s ahead was resent after 44 s. A busy tail showed its line twice, with no gap.

**Cause.** A tail [doubts a forgotten batch that may have expired](bug-tail-repeats-resaved.md), and judged that by the batch's timestamp.
Retention goes by arrival, so a batch that is dated ahead expires sooner than its timestamp says.

**Fix.** The cursor records how far ahead of its arrival each batch was dated, as a power of two, and keeps the greatest for each span of
forgotten ones. The test for expiry allows for that.

**Cost.** The cursor's layout changes, and its size hardly does. In a tail that is older than the retention, a clock that is ahead by over half of the retention can
put other lines in doubt, which are left out with a gap.

**Test.** `TestABatchDatedAheadThatIsSavedAgainIsNotRepeated` in `internal/read/explore/forget_test.go`.
