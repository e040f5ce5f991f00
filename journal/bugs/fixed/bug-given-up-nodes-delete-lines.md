# Lines saved beyond a cut are deleted after `accept-loss`

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Two nodes that were only cut off went on acknowledging after they were given up. Their lines were deleted when they returned, and
answers were complete.

**Cause.** A given-up node deleted its files on its return, as a replaced one does.

**Fix.** It keeps them until every member has pulled its whole log, and answers are partial until the loss is acknowledged. See
[accepted loss](../../cluster/accepted-loss.md). A gateway beyond the cut [still cannot know](bug-gateway-beyond-a-cut.md).

**Cost.** The operator must run `admin acknowledge`.

**Test.** `TestWhatAGivenUpNodeHoldsIsKept` in `internal/server/node`.
