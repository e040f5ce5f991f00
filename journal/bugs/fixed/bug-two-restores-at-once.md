# Two restores that run at once store a batch on two shards

State: fixed

**Found by** a developer, by reading, while fixing [the same for one restore after another](bug-restore-back-counts-twice.md). It was then shown on real processes.

**How it showed.** A cluster that had lost 30 unkeyed lines was given its own backup and a successor's, at the same moment. A complete count had 45 to 47.

**Cause.** The two backups send such a batch to different shards. Each restore asked which shard had it before the other had written it.

**Fix.** A gateway claims a page's batches from the controller before it asks, and releases them once they are saved. A page with a batch that another backup has claimed waits, and then finds that copy.
Claims are only in memory. A new controller starts with none, and one runs out after a minute. An independent tester of the operator's tools paused a gateway across an election, or for 61 s, and a count of 3,000 lines had 3,897 to 4,880.
So a gateway sends a write only within half a second of having its claim confirmed. If the claim has gone, it lets the writes under way end, and the page begins again with a new search.

Nothing stops a write that is on its way as the claim goes, so the next claimant follows it. A gateway tells most of a shard's members which batches it intends to write there, has its claim confirmed, and only then writes.
The search for a batch asks most of each shard's members, and takes an intent for a copy if it finds no other. Of two intents, the later claim's prevails. An intent ends once its writes are saved, and stays if one has failed.
With a gateway paused across an election, a count of 3,000 lines was then right in 20 of 20 runs. Before, it was up to 3,045 in 9 of 20.

**What failed.** Confirming claims alone left the count at 4,289 to 4,926. The controller had been paused with the gateway, and confirmed its claims as it woke. It now first has a majority vouch that it leads.
That still left the writes under way, up to 64 for each page.

**Not covered.** Intents are in the nodes' memory. A late write [can still make a second copy](bug-restart-forgets-a-restores-intent.md) if, during the stall, the members that had its intent restart or are replaced. Control and nodes of earlier releases keep no claims or no intents.

**What was weighed.** Replicas could refuse a write whose token a later search had replaced. But one that the search had not reached would take it, and the others would copy it from there.
A lock in the gateway would miss restores through two gateways. One lock for a whole restore would make the parts of a backup take turns.
Sending every batch where its ID says would double it when a lost disk is put back.

**Cost.** Two calls to the controller for each page of 2 MiB, and one more for each half second that it takes, each with a read from a majority of control, unless the cluster has one shard. So a restore now stands still while control is down, and ends unfinished after a minute of that.
If a gateway is killed, another backup of the batches that it was writing waits up to a minute. The same backup does not wait.
A restore of 100 MB took 7.1 s against 6.7 s, and 6.7 s against 5.2 s with the controller killed. Each is one run, on a shared machine, before claims were confirmed.
Without and with the confirmations, 127 MB took 6.0 and 19.3 s against 13.4 and 6.9 s on a busy machine. With the controller killed it took 8.6 s against 12.7 s, and with it paused 7.8 s against 7.7 s.
Intents add one call to the controller for each page, and two to its shards, and a search waits for two members in place of one. 93 MB took 1.3 s against 1.1 to 1.2 s in three alternate runs, and 1.6 s against 1.2 s with a node paused.
A node keeps up to 10 MB of intents that were never ended.

**Test.** In `internal/cluster/backup`: `TestTwoRestoresAtOnceStoreNoLineTwice`, `TestAGatewayThatHasLostItsClaimLooksAgain`, `TestAControllerWithoutAMajorityGrantsNoClaim`, `TestABatchIsClaimedForOneBackupAtATime`
and `TestAClaimIsConfirmedOnlyIfItHasLasted`. For intents: `TestAWriteThatOutlivesItsClaimMakesNoSecondCopy`, `TestAnIntentThatOutlivesItsClaimIsNotActedOn`,
`TestTheIntentOfTheLatestClaimPrevails` and `TestANodeKeepsAnIntentUntilItEndsOrIsCrowdedOut`.
