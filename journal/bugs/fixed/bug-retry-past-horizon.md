# A late retry is acknowledged, and deleted seconds later

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A keyed request was resent just after its first copy had passed the horizon. It got 200, and its lines went 6 s later.

**Cause.** The store confirmed a duplicate of an expired batch, whose segment was about to be deleted.

**Fix.** The segment is rewritten without its expired batches, and the new copy gets a new position. See
[an expired copy makes way](../../replaced/expired-copies.md).

**What failed or was guessed wrong.** The horizon in the map was thought to be enough, but nodes hear of it late.

**Cost.** The sender waits for that rewrite. Writes, listings and the log carry the horizon.

**Test.** `TestARetryOfAnExpiredRequestIsKept` in `internal/cluster/backup`; `TestAnExpiredCopyIsReplacedAtOnce` in `internal/storage/store`.
