# One node's death strands a shard, if a gateway that has been idle searches just then

State: fixed

**Found by** an independent tester of [the fix that caused it](bug-mark-on-an-expired-position.md). No release had it.

**How it showed.** A gateway saves a line, and is unused until that has expired and 4,096 more batches have come. Another gateway searches steadily. One replica's node is killed, and the idle gateway
searches before the shrink. The shard was then unavailable until the dead node returned.

**Cause.** A replica proves itself again when it is shown a peer's mark of an expired position, unless it has copied every peer's log since. That proof needs the dead node. Two mistakes led there:

- Only pulls counted as copying. A barrier puts off the next pull, so under steady searches one peer is never pulled from.
- A peer that handed on the gateway's mark removed the saved batch from it, so it passed for a peer's mark.

**Fix.** A barrier that passes counts as a copy, since it too reaches the end of the peer's log. A mark that comes late is handed on whole.

**What failed or was guessed wrong.** The earlier fix assumed that a healthy replica pulls from each peer every few seconds.

**Cost.** A late mark is 40 bytes longer when it is handed on.

**Test.** `TestAPeersMarkOfAnExpiredBatchCostsNoAnswerUnderSteadySearches` and `TestAnIdleGatewaysMarkCostsNoAnswerWhenAPeerHandsItOn` in `internal/replication/replica`, one for each mistake.
