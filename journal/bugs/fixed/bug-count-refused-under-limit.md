# A count of 172,800 steps was refused as having over 200,000

State: fixed

**Found by** an independent tester of reads.

**How it showed.** `count?step=1s&by=status` over two days got 400, if most steps had lines both with the field and without it.

**Cause.** A node that had to drop rare values gave up when the lines with no value and the largest value had over 200,000 cells
between them, and reported that as too many steps. A second pass did the same.

**Fix.** Those rows are always kept, and a count is refused only if one of them has too many steps. The limit of 200,000 buckets in a reply,
past which it is marked `truncated`, is now in the manual.

**Cost.** Such a count may hold twice as many cells on a node. Only two run there at once.

**Test.** `TestACountByValueWithManySteps` in `internal/read/search/count_test.go`.
