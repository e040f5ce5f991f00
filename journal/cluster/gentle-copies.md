# Rebuilding a zone's replicas beside the searches

**Decision.** A learner's copy takes the processor time that searches leave, at both ends, and 4 MiB a second for each core at least. After a zone's loss, a node takes a copy only if its disk will last the retention, or a month.
No node is quarantined for slowness while many are down or busy. Lines are still copied oldest first.

## The problem

A copy went at 128 MiB a second whatever else its nodes did, and only the learner counted. With a zone gone, every survivor takes and gives at once, when it already has half as many searches again.
The goal is every job complete, and within twice the calm time.

## The pace

`server/node/copy_pace.go` has one rate for each node, and reviews it four times a second.

| the node | the rate |
| --- | --- |
| has not been searched for a second | `--repair-mib` |
| begins a copy, or is in a [rush](../searching/rushes.md) | 8 MiB/s |
| otherwise | is multiplied by 1 + 2 × (0.55 − the share of its processors' time that is taken), and by a half at least |

The share is the greater of the process's and the machine's, so stolen time counts. 0.55 is where [standbys](../replaced/standbys.md) begin.
The learner waits before it asks again. The source holds its reply back, for 400 ms at most, and cuts its parts to 30 ms of the rate. So neither needs a new message, and the busier of the two sets the pace.
A member that catches up is not slowed, since its shard waits for it.

`tools/load/rebuild` ran six nodes of two cores on an AMD EPYC, each shard with 3.6M container lines in 340 MB, and 2,000 more a second. Two nodes were killed, so the other four took 2 GB.
1% of requests stalled. The two builds ran side by side, on separate cores and one disk. Each row is one run. Every job was complete in both, and none of 1,065 checked answers was wrong.

| jobs/s | build | calm: p50, p99 ms | a zone down | the rebuild | its p99 against calm | it took |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | before | 7.4, 28 | 6.7, 38 | 11.9, 90 | 3.3x | 5.5 s |
| | **paced** | 7.5, 26 | 6.9, 39 | 9.6, 48 | **1.9x** | 11 s |
| 150 | before | 6.2, 30 | 7.4, 40 | 11.1, 82 | 2.8x | 5.6 s |
| | **paced** | 5.9, 35 | 7.4, 34 | 9.3, 52 | **1.5x** | 10 s |
| 250 | before | 6.9, 30 | 8.3, 39 | 17.5, 261 | 8.8x | 5.3 s |
| | **paced** | 7.7, 38 | 8.2, 35 | 9.4, 59 | **1.5x** | 17 s |

At 50 jobs a second a p99 rests on two to five jobs. With one core a node, on a crowded Xeon, the old build left 26% of the jobs incomplete during its rebuild.

The finished code then ran three times at 200 jobs a second, on another seed with 1.8M lines a shard, against the commit before it. Again every job was complete, and none of 655 checked answers was wrong.

| build | calm p99, ms | the rebuild's p99 | against calm | it took, s |
| --- | --- | --- | --- | --- |
| before | 22, 18, 19 | 102, 54, 52 | 4.6x, 2.9x, 2.7x | 3.1, 2.9, 3.0 |
| **paced** | 25, 19, 18 | 42, 30, 40 | **1.6x, 1.6x, 2.2x** | 7.5, 4.6, 6.6 |

**So one paced run in six missed the goal.** What is left was not traced. The suspects are work that the pace counts by its bytes and does not cut up: the check of a whole segment, and the last batches, which are decoded and indexed again a MiB at a time.

**The cost** is a rebuild that takes 1.6 to 3.2 times as long, and up to 16 times on nodes that stay full. Two weeks of these lines are 230 GB a replica, and a survivor takes one and a half.
That is 2 hours at the 48 MB/s of the first rows, and 11 hours at the least rate.

### On 60 machines

One run at `f466bffb` had 3.6M container lines a shard, and hosts that stole 12 to 15% of the time. At 50 jobs a second all 2,447 jobs of the rebuild were complete, with a p50 of 60 ms and a p99 of 197, against 41 and 115 when calm: **1.7x**.
The run ended 46 s after the main wave of copies began, with about a third of them still under way. The finished ones took 7 to 64 s. At the least rate one takes 42 s, and twice that where two share a node.

### What only two weeks would show

No test here is that deep. These two were reckoned, and their gain was not measured.

- **Both members look up every batch of the new third.** A listing of 8,192 takes 10 ms, so 8 million batches take 10 s of a processor, in pieces that never yield. Such listings are now paced too, while all three members are up.
  The other peer's pulls used to wait for the whole of it, and no longer do.
- **A copied file is written and then read for its check,** which makes Linux keep it as if it were in use. So a copied segment that is older than searches usually reach is dropped from the page cache.

## Newest lines first

This was not built.

- **It helps no search** unless the learner answers for the times that it has. That is the [early third](zone-and-a-node.md#the-rivals), which changes what a member is, and whose model needed three more rules.
- **Short of that, it only changes which lines an operator can save** if both members' disks die during the copy.
- **It needs a log that fills from the front.** A copied segment keeps its positions, and so fits only past the end. Masks, merges, erasure and peers' cursors all take a higher position to be later.
- **Oldest first leaves the newest lines in the page cache** when the learner starts to answer.

## Never filling a disk

Control already left a margin for a replica's present size. But a cluster that is three days into a retention of 14 passes that test, takes half as many replicas again, and fills every disk in the same hour.
[Shedding](../bugs/fixed/bug-repair-fills-a-disk.md) cannot help, since no node has room.

So each replica reports its growth: the last day's bytes, times the days for which each dataset stays on the nodes, less what it has. A copy needs all the node's replicas to fit at that size, in 90% of the disk.

| option | outcome |
| --- | --- |
| Control measures how fast replicas grow | An election forgets it, and the zone may have had the controller. A few minutes of an outage's logs would be multiplied by two weeks |
| Scale a young store's bytes up to a day | A first load of old logs looks like a vast rate. So a store under a day old is underestimated instead |
| Hold every repair to the forecast | A cluster whose retention is too long for its disks would never replace one dead node. So it binds only in an outage, or where the shard would lose a zone |

A shard with one replica in reach takes any room. Lines that are kept for good have no forecast.

The first version asked the question in a function that `accept-loss` shares, which has no planner. A test on real processes found it, and the simulation did not, as its control had no forecasts. It now has empty ones.

## Slow nodes

On [477 machines](../testing/where-the-time-goes.md#release-050) control quarantined 17 nodes. We first thought that it did so during the outage. Its log says otherwise:

| when | nodes |
| --- | --- |
| during the bulk load, while every node was full | 10 |
| in the minute after it, before the jobs began | 2 |
| at 50 jobs a second | 3 |
| at 300 a second. Their copies ran on into the rush | 2 |
| with the zone down | 0 |

The harm came later. 17 machines that could still do 70% of a node's work did none for an hour, and 51 others had a fourth replica when the zone went.
One of those was itself robbed, and was half of the pair that held the whole fleet to 200 jobs a second.

- **No node is quarantined for slowness, and none is emptied for it, while over a fifth of the nodes are down or busy.** A node is busy if it has used half of its processors for about 10 s, or has had a rush. A slow disk waits only for an outage.
- **A node that gateways find late gets no copy,** if another can take it.
- **A pair of two late nodes gets its third after 30 s,** and not 15 minutes, since its searches have nowhere else to go. Such copies are limited as planned moves are.

A quiet cluster still empties a slow node, since it makes the tail. One that is always busy never does: `status` names the node, and an operator can drain it. The run on 60 machines quarantined nobody, and began seven copies before the wait was over. What they gained was not measured.

## What a second reader changed

These were found by reading and by arithmetic. Each has a test or a benchmark, and none was first met on a cluster.

| what was wrong | now |
| --- | --- |
| A shard that lost a second member during its copy stayed at the least pace: hours with one replica, and no writes | A copy is paced only while two members are up |
| The least pace was 8 MiB/s on any node. Two cores take in about 2.7 MB/s of segments at most, so eight busy ones could outrun their copies for good | It is 4 MiB/s for each core, and 8 at least |
| The forecast took the last day's bytes for every day, but real lines shrink from 51 bytes to 29 when a day old. A full store of 14 days was said to grow by 67%. On disks sized by the manual, every copy was then refused, for good | Later days are reckoned at the bytes a line of the older segments |
| A load of two weeks of old logs was taken for one day's lines, which is 14 times too much | Segments with no line of the last day are left out. A load that is mixed with live lines still misleads, for a day |
| With a retention of 400 days, a disk that was 3% full could refuse a copy, while one with no retention took it | The forecast looks 30 days ahead at most |
| With every copy refused, control sought a target for each shard twice a second: about 0.95 CPU-s a round at 2,001 nodes (`BenchmarkRefusedCopies`, a busy Xeon) | About 0.2. It is still shards times nodes |

No command overrides a refusal, and `admin drain --down` does not. An operator adds nodes or shortens the retention.

Two `sick-node-distant` scenes in one round of six nodes fail on 0.5.0 too (seed 41): the first node still has the one quarantine for slowness.

## The rules in full

A copy uses the processor time that searches leave, on both of its nodes. It goes at 4 MiB a second for each core at least, and at the nodes' `--repair-mib` at most. A shard's last replica is always copied at that limit.

After the loss of a zone, a node takes a copy only if its disk would not fill within 30 days, at the last day's rate and with the present retention. Other shards stay at two replicas, even after a drain, and `status` says so.
