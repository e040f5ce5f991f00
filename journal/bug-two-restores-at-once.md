# Two restores that run at once store a batch on two shards

State: fixed

**Found by** a developer, by reading, while fixing [the same for one restore after another](bug-restore-back-counts-twice.md). It was then shown on real processes.

**How it showed.** A cluster that had lost 30 unkeyed lines was given its own backup and a successor's, at the same moment. A complete count had 45 to 47.

**Cause.** The two backups send such a batch to different shards. Each restore asked which shard had it before the other had written it.

**Fix.** A gateway claims a page's batches from the controller before it asks, and releases them once they are saved. A page with a batch that another backup has claimed waits, and then finds that copy.
Claims are only in memory. A new controller starts with none, so a page that is being written throughout an election is not covered. Nor is any while control runs an earlier release.

**What was weighed.** A lock in the gateway would miss restores through two gateways. One lock for a whole restore would make the parts of a backup take turns.
Sending every batch where its ID says would double it when a lost disk is put back.

**Cost.** Two calls to the controller for each page of 2 MiB, unless the cluster has one shard. So a restore now stands still while control is down, and ends unfinished after a minute of that.
If a gateway is killed, another backup of the batches that it was writing waits up to a minute. The same backup does not wait.
A restore of 100 MB took 7.1 s against 6.7 s, and 6.7 s against 5.2 s with the controller killed. Each is one run, on a shared machine.

**Test.** `TestTwoRestoresAtOnceStoreNoLineTwice` and `TestABatchIsClaimedForOneBackupAtATime` in `internal/cluster/backup`.
