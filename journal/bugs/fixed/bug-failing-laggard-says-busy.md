# A replica whose disk has failed says that it is busy, and writes are not diverted

State: fixed

**Found by** an independent tester of the core, by reading the code.

**How it showed.** With control down, one node's file system was shut down under load, and a second node of its shard was killed.
Keyed requests for that shard waited 8 s and got 503, beside a healthy shard.

**Cause.** A replica that lacks over 16 batches refuses as busy, before it looks at its disk. One that cannot sync fetches nothing, so its lag stays.
A gateway waits for a busy replica, and diverts only when two are down or refuse for another reason.

**Fix.** A failing disk is the reason given, whatever the lag. In the same run every request is saved, the first after 1 s.

**What was guessed wrong.** Full and frozen disks did not show it in a dozen runs: their lag stayed under the limit.

**Cost.** None known.

**Test.** `TestALaggardWhoseDiskFailsDoesNotSayBusy` in `internal/replication/replica`.
