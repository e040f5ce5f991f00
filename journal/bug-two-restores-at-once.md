# Two restores that run at once store a batch on two shards

State: open

**Found by** a developer, by reading, while fixing [the same for one restore after another](bug-restore-back-counts-twice.md). It was then shown on real processes.

**How it showed.** A cluster that had lost 30 unkeyed lines was given its own backup and a successor's, at the same moment. A complete count had 45 to 47.

**Cause.** The two backups send such a batch to different shards. Each restore asked which shard had it before the other had written it.

**What is fixed.** A gateway claims a page's batches from the controller before it asks, and releases them once they are saved. A page with a batch that another backup has claimed waits, and then finds that copy.
Claims are only in memory. A new controller starts with none, and one runs out after a minute. An independent tester of the operator's tools paused a gateway across an election, or for 61 s, and a count of 3,000 lines had 3,897 to 4,880.
So a gateway sends a write only within half a second of having its claim confirmed. If the claim has gone, it lets the writes under way end, and the page begins again with a new search.

**What failed.** That alone left the count at 4,289 to 4,926. The controller had been paused with the gateway, and confirmed its claims as it woke. It now first has a majority vouch that it leads.

**What is open.** Nothing stops the writes that are on their way as the claim goes, which are up to 64 for each page. With the same pause the count was 3,000 in three of six runs, and at most 3,052. After a pause of 61 s it was 3,006.
Nor is anything claimed while control runs an earlier release. It takes two commands at once, with backups of two clusters that share unkeyed batches. Searches are right.

**Left to try.** Only the nodes can refuse such a write. A search could leave a token on each shard, which a later search for the batch would replace, and which every write would have to show. That changes the replicas' write path, and was not built.
A deadline in each write would rest on the members' clocks. A new controller would also have to refuse claims for as long, which would hold up every restore into a new cluster.

**What was weighed.** A lock in the gateway would miss restores through two gateways. One lock for a whole restore would make the parts of a backup take turns.
Sending every batch where its ID says would double it when a lost disk is put back.

**Cost.** Two calls to the controller for each page of 2 MiB, and one more for each half second that it takes, each with a read from a majority of control, unless the cluster has one shard. So a restore now stands still while control is down, and ends unfinished after a minute of that.
If a gateway is killed, another backup of the batches that it was writing waits up to a minute. The same backup does not wait.
A restore of 100 MB took 7.1 s against 6.7 s, and 6.7 s against 5.2 s with the controller killed. Each is one run, on a shared machine, before claims were confirmed.
Without and with the confirmations, 127 MB took 6.0 and 19.3 s against 13.4 and 6.9 s on a busy machine. With the controller killed it took 8.6 s against 12.7 s, and with it paused 7.8 s against 7.7 s.

**Test.** In `internal/cluster/backup`: `TestTwoRestoresAtOnceStoreNoLineTwice`, `TestAGatewayThatHasLostItsClaimLooksAgain`, `TestAControllerWithoutAMajorityGrantsNoClaim`, `TestABatchIsClaimedForOneBackupAtATime`
and `TestAClaimIsConfirmedOnlyIfItHasLasted`. For what is open, `TestAWriteThatOutlivesItsClaimIsNotStored`.
