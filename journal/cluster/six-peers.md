# Six peers for each node

**Decision.** In a cluster of 30 nodes or more, a node's three shards each have different peers, chosen as if at random. From 20 nodes it has four peers. A smaller cluster keeps [groups of three](placement.md).
An existing cluster is not rearranged. Only its repairs, moves and new shards follow the new rule.

## The problem

On [477 machines](../testing/where-the-time-goes.md) the fleet refused jobs while its mean machine was a third idle. Nearly every job's last answer came from a few groups of three, each with a machine that its host had robbed.
The three nodes of a group hold the same three shards, so no search can leave the group. With a zone down it is a pair. With one more node away, an [arbiter](zone-and-a-node.md) lets the last node answer, and that node then has three times its calm load.

Repair made it worse. Ties went to the lowest node ID, so a replaced node's replicas went to the first nodes of its zone, and each zone's first nodes are in the same groups.

## The limit of each layout

`BenchmarkCapacity` divides each shard's searches among its replicas in the best way, and gives the share of all machines' speed that jobs can use before one is full.
Speeds are drawn as the fleet's stolen time was. Each cell is the mean of 20 fleets, and the worst.

| nodes | peers | calm, % | a zone down | and one more node |
| --- | --- | --- | --- | --- |
| 30 | 2 | 88, 75 | 85, 71 | 50, 22 |
| 30 | 6 | 100, 100 | 100, 100 | 100, 100 |
| 600 | 2 | 73, 61 | 65, 55 | 48, 20 |
| 600 | 6 | 100, 100 | 100, 100 | 98, 61 |
| 1,998 | 2 | 67, 50 | 57, 41 | 47, 20 |
| 1,998 | 6 | 100, 100 | 100, 100 | 99, 83 |

So groups lose more as the fleet grows, and six peers lose almost nothing. More peers than six have nothing left to gain.
The peers must be drawn as if at random. Taken in the order of their IDs, nine nodes would close into a ring that searches cannot leave either.

## What it costs

`BenchmarkFailuresThatMeet`, for 600 nodes and shards, with 30,000 draws:

| peers | two failures at once meet in a shard | six do | shards hit when two meet |
| --- | --- | --- | --- |
| 2 | 0.3% | 4.9% | 3 |
| 6 | 1.0% | 14% | 1 |

The expected number of shards that are hit, or lost, is the same. But any missing shard makes every search partial, so an outage from two failures is three times as likely.
Since the arbiter, the two must come within about 4 s of each other, or both lose their disks. With a zone down there are three times as many pairs, so short pauses of two nodes also meet three times as often.

Against that, a zone and a node cost groups of three over half of their capacity every time, in the hour when the load is highest. So six peers win in a large cluster.
In a small one they would make nearly any two failures meet, and the slowest of a few groups is not far below the mean. The rule keeps a node's peers to a fifth of the cluster.

## The rule

`placement/peers.go` changes only ties, after machines, zones and loads. A node with up to three replicas prefers shards whose members are not yet its peers, and a fuller node prefers those that are. So with 12 replicas a node it still has about six peers.
The last tie goes to a hash of the shard and the node.

The first try counted a node's peers, and stopped at six. A repair then preferred a node that already shared a shard with the survivors. That tied two nodes by two shards, and put a dead machine's replicas on fewer machines.

## On 60 machines

Can gateways, which know only the backlogs that replies report, really move searches along chains of shards? That needs nodes with their own cores at full load, so one machine cannot say.

Both layouts ran once, in turn, on the same 60 machines of two cores, with the same lines and queries, at `07d85ae8`. A shard had 1.8 million container lines, and two gateways searched.
Three machines also ran a busy loop, and hosts stole 7% of the mean machine's time in the first run and 9% in the second.

| | six peers | groups of three |
| --- | --- | --- |
| calm, 50 jobs a second: p50, p99 ms | 30, 78 | 39, 91 |
| all zones up: jobs served a second, of 500 and of 1,000 | 465, 554 | 503, 595 |
| a zone down, 300 a second: complete; p50, p99 ms | 100%; 71, 308 | 99.5%; 151, 861 |
| a zone down: served, of 500 and of 1,000 | **416, 412** | 289, 283 |
| and one more node away: served, of 300, 500 and 1,000 | 195, 206, 198 | 207, 151, 137 |

**With a zone down, six peers served 1.45 times as many,** and the mean machine was 25% idle in place of 33%. So the existing shares by backlog do move searches along chains.
With all zones up the test shows nothing: in the run with six peers one gateway's host was robbed, the clients left it, and the other gateway was full.
With one more node away, the gain was far below the limit's. Half of the jobs then needed a second round about diverted batches, and one lone member's machine was half stolen. No layout can move a lone member's own shard.
Both clusters counted the 128,593,645 lines that were sent. With six peers, 5,195 sampled answers were compared with the lines, and none was wrong.
