# Arbiters as built: control, writes and counts

[The design](zone-and-a-node.md) has the model and the replica's rules. This entry has what building its control and write path found.

**Decisions.**

- Control outwaits a dismissed term by the gateways' leases, counted from when most nodes have *saved* the dismissal, or else by their standing.
- A pair's batch is diverted outright after 100 ms of silence. It gets no twin, and the second copies that this causes are rationed.
- A gateway's lists of diverted batches go to the nodes in pieces, so that a list which grows for hours is not sent again.

## What it gains

The fault tool's `sick-pair-*` scenes ran 12 nodes, 2 gateways, control and the recorder on two cores of a 2.8 GHz Xeon, with TLS and shallow shards. The zone is killed or cut off together with the controller.
A job is a page with its histogram, over the last 10 s. Each figure is one run, of 400 to 2,000 jobs. For 0.4.0, the scene was changed not to wait for arbiters.

| with a zone down | load | 0.4.0: jobs complete; their p99; acknowledgements' p99, ms | with arbiters |
| --- | --- | --- | --- |
| one node after another is paused for 3 s | heavy | 78%; 1,608; 2,241 | 100%; 102; 81 |
| one is paused for 20 s | heavy | 6%; 1,605; 1,849 | 100%; 157; 95 |
| one after another is dead for 3 s | light for 0.4.0, heavy with arbiters | 72%; 1,337; 1,025 | 100%; 214; 142 |
| one is dead for 20 s | the same | 5%; 1,300; 1,020 | 100%; 193; 132 |
| one after another is cut off for 3 s | light | not run | 100%; 26; 105 |
| one is cut off for 20 s | light | not run | 100%; 40; 67 |
| nodes spend 1% of the time in pauses of 500 ms | light | 100%; 499; 436 | 100%; 47; 112 |
| for comparison: no fault, and the zone up | light | 100%; 39; 24 | 100%; 42; 30 |

The heavy load is the scenes' own 50 jobs a second, with 2,000 lines. The light one is 20 jobs and 800 lines. The heavy one nearly fills the two cores, whose neighbours were busy, so its times mostly show that.
Under it the row of pauses had a p99 of 341 ms against 57 when calm, which misses the goal of twice calm. But 0.4.0's *calm* p99 was 380 ms a few minutes later. The light runs are the ones to trust.
The pairs could take another failure 4 s after the zone's loss, or 6 to 8 s if the controller went with it.

**Cost.** One build ran with and without arbiters, twice each in turn, on 12 nodes and a busy machine. These are CPU-ms in 5 s, with 200 requests in each of the last two columns.

| nodes + gateway | idle | writes | searches |
| --- | --- | --- | --- |
| zone up, without | 473, 507 | 1,341, 1,699 | 2,350, 2,758 |
| zone up, with | 557, 516 | 1,444, 1,573 | 2,332, 2,712 |
| zone down, without | 398, 466 | 1,097, 1,483 | 2,037, 2,468 |
| zone down, with | 415, 474 | 1,149, 1,453 | 1,873, 2,114 |

No difference stands out from the noise, which is about 20%. With the zone up there are no terms, so nothing is sent.

**Checks.** The `pair/*` scenes ran about 50 times on 12 nodes, and 20 other scenes on 7, where pairs get arbiters too. None had a wrong answer or a lost line. With two such clusters on two cores, one reply was late, and 11 were busy just after a zone's return. Two scenes were themselves wrong at first:

- One put back an old disk while control was down and the shrink's commit was deferred. That replica cannot prove itself, as the protocol's limits say. Its fellow answered alone until the scene took that too.
- Others began while an earlier scene's repairs had left two replicas in one zone.

## Outwaiting: the plan's rule was not enough

The plan said that `roster.awaitedBy` would do. Reading it showed three gaps, and `control/dismissals_test.go` has a case for each.

| gap | what could have happened | rule |
| --- | --- | --- |
| A node reports the leases that it gave only across a change of the map's common parts. A dismissal is not one | A gateway gets a lease of 2 s just before the quorum hears of the dismissal, and the term ends at once | Wait a whole lease more |
| A node saves a map that does not concern it about once a minute | It restarts on the older map, and gives a lease on that | Every node saves a dismissal before it follows it, and control counts those that have followed |
| After `accept-loss`, a minority can be a quorum by its own map, since a shard of one needs only that one | The given-up member answers alone for a gateway among the majority | The quorum must also be most of the nodes |

Where most nodes are out of reach, control waits as it does for [a loss](listed-gateways.md): until each listed gateway has the map, or has lost its standing. That alone would take 17 s whenever a gateway died with the zone, so it is the second way.
Nodes hear of other shards' changes only every 5 s, so control sends everybody the map once a dismissed term has waited 1 s for its reports.

Three smaller things were not in the plan:

- **A growth could never have opened.** A fence dismisses a term, its end is another epoch, and that lifts the fence. So terms now end first, but only once every node that the fence needs is heard. A growth that waits for a dead zone costs no pair its arbiter.
- **An arbiter that control hears may be out of a member's reach.** A member that is proven and not cleared for 3 s gets its arbiter dismissed, and that node comes last in the next choice.
- **A survivor is copied 30 s after its fellow fails,** even during the long wait for a zone. The old rule, that a shard which takes no writes waits for nobody, would have started copies at each pause of 3 s.

## Writes: why there are no twins

The plan sent a stalled pair's batches both home and to a stand-in. A twin saves a few milliseconds only if the member wakes just then. But the member that is up stores every one, so each batch would have had two copies.
Counts [fold](../searching/diverted-counts.md) a batch that has one copy, at no cost. One that has two is counted apart, row by row, by every count that covers it. So the router diverts, as it already could, and sends a shard that is known to be out nothing.

| rule | why |
| --- | --- |
| It applies only to a shard that has a term | Any other shard's searches are partial anyway, and a calm cluster's writes go exactly as before |
| A node has stalled after 100 ms, or four times its usual reply time if that is longer | Otherwise a disk whose sync takes 150 ms has every batch diverted. From a cold start, a node that takes 300 ms loses 6 batches |
| Silence is counted in ticks, at most 40 ms for each | A gateway that wakes from a pause sees its tick before its replies |
| A member that refuses is probed after half of the time that this has lasted, from 250 ms to 10 s | An unproven replica refuses a batch and keeps it, so each probe makes a second copy |
| A gateway may make 256 second copies for stalls, and then one each 4 s. Past that, a batch that was already sent waits, for 1.5 s at most | See below |

**The ration rests on an estimate.** Take 400 nodes that spend 1% of their time in pauses of 500 ms, 4,000 batches a second, and 10 gateways. That is 8 pauses a second, and each gateway must lose a batch to each before it knows.
It would make about 50,000 second copies in the main job's 15 minutes. With the ration it makes under 5,000, and about 0.6% of acknowledgements take over 300 ms. Neither figure was measured at that size.

## Counts during an outage

A gateway sent each shard its whole list of diverted batches whenever that changed, and the home then looked every batch up again. It remembered 131,072, forgot each after an hour, and learnt no new one while it was full.
Now a list is cut where a hash of a batch's ID says so, into pieces of about 256, and a node keeps each piece with the look-ups that it has done. A gateway keeps 262,144 batches, prefers the newest, and forgets only those that no count reaches.

`BenchmarkCountDuringAnOutage` has 60 shards in one process on two cores. Three go on diverting 20 batches a second, and one in a hundred is at its home too. It checks every total.

| the outage has lasted | the count covers | before: p50, p99 ms | after |
| --- | --- | --- | --- |
| no outage | 15 minutes | 13, 28 | 10, 23 |
| 15 minutes: 18,000 batches | 15 minutes | 17, 53 | 15, 49 |
| 3 hours: 216,000 batches | 15 minutes | 17, 49 | 19, 46 |
| the same | all | **797, 876** | **54, 113** |
| the same | 15 minutes, just after those | 35, 103 | 47, 118 |

The last two rows are from a later and noisier run. A gateway's first count of all three hours takes 2 to 3 s either way, which is past the main job's deadline. Later ones use what it has learnt.

**So the plan's fear was wrong for 15 minutes, and right for hours.** At 18,000 batches the old lists cost too little to measure here, and the pieces gain nothing. A first benchmark showed a p99 of 340 ms there, but it had all shards on three nodes, and shared its cores.
The last row is slower now: a gateway that knows more has the homes look up more second copies, whatever the count's range. The old gateway was full by then, so its counts would have slowed with each new batch. The benchmark is too short to show that.

The first version sent every piece from the last 16 changes. After one long count had taught the gateway 200,000 batches, it sent them all again each second, and the p99 was 230 to 380 ms. Fresh pieces are now limited to 4,096 batches.

## An independent check

Somebody who wrote none of this ran the `pair/*` scenes on 12, 21 and 30 nodes, at 1,000 lines and 15 reads a second. New scenes start a second process beside a first that runs on,
replace an arbiter, wipe or roll back all of control, drain a node, take a backup, and give a member up as the manual says. One run rolled from 0.4.0 with a zone down. Of 72,811 answers in 15 rounds none was wrong, and no line was lost or counted twice.

| found | why | now |
| --- | --- | --- |
| A member that went within 20 s of its zone left one copy in reach for 15 minutes | Copies began only in a settled shard, and the commit stays deferred while a member is away | The survivor is copied during the shrink |
| A drain waited 15 minutes | Only a shard of three can move a member, and the pair waited for its zone | A shard with a draining member waits for nobody |
| A shard stayed missing after a lone member's process restarted | With six peers, that node can also be the arbiter of another of the absent node's shards. Groups of three ruled that out | It is the known limit of an arbiter's restart. The scene avoids that choice |
| Keyed requests got 503 beside an absent member | An upgrade counts as a change, and an inquiry needs two members. It took only lines dated before the change, and old retries | Left, and the manual says so |
| Three answers were partial when an arbiter paused 1 s after a member's cut had ended | That member's connections took 2.6 s to carry data again, as TCP's backoff after a cut of 3.7 s would have it. `status` already said that the shard could take a failure | Left |

Committing early would also have started the copy. But it would give up the undoing of the shrink, which alone mends the shard without an operator if the zone returns first.
Keeping arbiters apart from a pair's peers would only move the third case to another node's restart.

With three clusters on six cores, each zone's return made some answers busy or late, in the other clusters too. One cluster alone had none in five returns.

## What is left

- **A batch with two copies is still counted apart.** Stand-ins could omit those, if homes confirmed a whole list at once and not each batch. Until then the ration bounds their number.
- **A count that meets a batch for the first time asks its home again.** That round falls on the member that answers alone. On 60 machines with a node away, 55% of jobs took it, and every count did so until the gateway next published its lists, up to a second later.
  Counts now ask in their first round about up to 128 batches that are learnt and not yet published. A test shows that only the first count then takes a second round, but the gain is not measured. Each publication still costs the home a round in which it does no work.
- **Past 262,144 diverted batches,** which is 3.6 hours at 20 a second, a gateway keeps the newest. Counts that reach further back count the rest apart each time, and can be partial.
- **A zone's return does not help a committed pair whose member is still away.** The third node can copy, but joins only once both have caught up. The shard stays diverted until the member returns or is given up.
- **A zone's loss still costs control bytes that grow as the square of the nodes,** and terms add about 15 bytes a shard. Every node needs the whole map, so only handing it on between nodes would change that. It would need new connections in the very seconds before the terms begin.
- **A rebuild of a third of all replicas at full depth is not measured,** and does not copy the newest lines first.
- **The fault tool cannot put a node back with its memory.** Only the simulation has that scene.
- **A lone member cannot answer an inquiry about a first try.** So after an upgrade or a change of the rules, keyed requests with lines from before the change get 503 while a pair's member is away. [The check](#an-independent-check) met that twice.

## Why about six nodes

The arbiter must hold a shard that has neither replica, so a cluster needs about six nodes for this.
