# Placement

**Decision.** Shards are placed in copysets, with one shard a node by default. A large cluster now gives each node [three copysets](six-peers.md), and a small one still gives it one.

## The problem

A node holds three replicas or more. Its shards can all share the same two peers
(copysets), or each have different ones. Two replicas of a shard that fail together
strand it, and two that pause together hold up every search, so few peers should
be safer. Many peers should rebuild faster, having more nodes to copy from.

Both were built, with the same rules on machines, zones and load: copysets in
e2cad58, and many peers in b4ac0b1 (`SHARDLIGHT_MANY_PEERS=true`), removed in 69de6c8.

## Failures that meet

600 nodes in 3 zones, with some failing at the same instant. 100,000 draws each,
from `BenchmarkFailuresThatMeet`, whose rival deals replicas at random.

| shards | peers a node | 2 failures meet | 6 failures meet | shards hit when 2 do |
| --- | --- | --- | --- | --- |
| 600 | 2 | 0.33% | 4.9% | 3 |
| 600 | 6 | 0.98% | 13.9% | 1 |
| 2,400 | 2 | 0.30% | 4.9% | 12 |
| 2,400 | 23 | 3.9% | 45.7% | 1 |

The expected number of shards hit is the same. But one missing shard makes every
search partial, so what counts is how often any is.

## Paused nodes

Two real clusters of 120 nodes ran side by side, so that they shared the machine's
noise. Each node was paused for 500 ms, 2% of the time, under 10 jobs and 2,400
lines a second, with 1,200 to 4,200 lines a shard. No answer was wrong.

| run | complete, 2 peers | 6 peers | p99 ms, 2 peers | 6 peers | seconds with a job over 250 ms, 2 peers | 6 peers |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 100% | 100% | 550 | 544 | 47 of 150 | 52 |
| 2 | 100% | 100% | 420 | 508 | 28 of 150 | 46 |
| 3 | 89.8% | 90.2% | 3,133 | 3,525 | 60 of 150 | 69 |
| 4 | 90.2% | 85.0% | 4,390 | 3,093 | 104 of 120 | 109 |
| 5 | 86.2% | 80.4% | 3,054 | 3,244 | 102 of 120 | 107 |
| 6 | 55.8% | 43.2% | 3,604 | 3,176 | 117 of 120 | 120 |

Other work took the load average of the 32 cores to about 100 in the first two
runs, and to many hundreds in the rest, which therefore measure the machine more than the
placement. Few peers had fewer slow seconds in all six. The model predicts a third
as many double pauses, and this shows only the direction. A quiet run at 600 nodes
is still owed.

## Rebuilding

18 nodes in 3 zones held 12 million lines in memory-backed files, 51 to 61 MB a
node. Three nodes were killed in turn. The time runs from the first copy until
every shard is healthy.

| replicas a node | peers | copies at once | seconds |
| --- | --- | --- | --- |
| 3 | 2 | 3 | 0.3, 0.3, 0.3 |
| 3 | 5 or 6 | 3 | 0.3, 0.4, 0.4 |
| 12 | 2 | 3 | 1.8, 1.8, 1.9 |
| 12 | 10 to 12 | 8 or 9 | 1.1, 0.9, 1.2 |

Many peers win only past three replicas a node, since a node takes part in three
copies at most. Replicas this small mostly time the planner's half-second rounds,
so the count of copies is the better guide. With disks as the limit, two sources
would also each be read harder than six.

## The choice

Copysets. The default is one shard a node, where rebuilding is no slower and
failures meet a third as often. A cluster with many more shards than nodes rebuilds
up to three times as slowly, and is thirteen times less likely to be stranded by
two failures.

## What a rehearsal found

Running 600 nodes, 8 to a machine, and rereading the planner for that shape, found
three mistakes (f7e7d3b).

- **Ties went to the lowest node ID.** A dead machine's 24 replicas went to three
  machines, each growing by a third. The machine's load now breaks ties, and the
  most that any gains is one.
- **An outage ended too early.** Copies were held back while a fifth of the nodes
  were down. When a zone returned node by node, the rest were long past their
  grace: 36 needless copies among 60 nodes, in a test with 5 s between returns. On
  real processes the zone was back within 2 s and showed none, so only the test
  found it. An outage now lasts for as long as nodes keep returning.
- **A copy could fill its target**, which would stop that node's other replicas.
  The planner now needs room for a replica of the mean size, and a margin. On
  separate machines a shared 8 GB disk still filled. Free space is read every 5 s,
  and a copy that had ended was forgotten before the reading showed it, so it now
  counts for 7 s more. The margin also went from a tenth to a fifth.

The simulation found a fourth: a new shard whose other members fell silent went on
with one, which could not prove itself after a restart (1130f3a).

## The rules in detail

Placement follows these rules, most important first:

1. Two replicas of a shard never share a machine.
2. No node gets more than twice the mean number of replicas.
3. A shard spreads over as many zones as there are, unless that would fill one disk before the others.
4. Nodes hold about the same number of replicas, whatever the size of their disks.
5. Each node has few peers, 2 in a small cluster and 6 in a large one, so that two failures seldom meet in a shard.
6. A lost machine's replicas spread over the other machines.

A node takes a copy only if that leaves a margin free: the mean size of a replica, at
least 4 GiB and at most a fifth of the disk. Copies to one machine count together. If
no node has room, `status` says so. With three replicas a node, disks must be under
60% full to absorb a dead node's. Until retention sets in, a disk that took copies fills sooner
than the rest. Within a quarter of the margin of refusing writes, its node gives up replicas, one at a time, while it has more than the other members of their shards.
If its own zone has no room they go to another, and those shards span two zones until you add a node there. A disk that fills faster than a replica can be copied is still dropped from its shards.

With exactly three zones, each holds one copy of everything, so make them alike. One with under about a sixth of the nodes
cannot, by rule 2. Some shards then have two replicas in another zone. `status` names each shard that spans fewer zones than it could, whatever the cause.
For each zone that has two replicas of some shard, as with only two zones, it also says how many shards its loss would take out of searches.
