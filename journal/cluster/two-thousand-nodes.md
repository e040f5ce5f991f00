# Forming 2,000 nodes, and losing a zone of them

**Decisions.** A delta carries edits of the entries that the member has, and a hash of the result. A cluster is created once 99% of its nodes have joined and no more are coming.
**The maps' bytes still grow as the square of the nodes,** with a factor that is 22 times smaller.

## The bytes of a zone's loss

The plan was to replace whole maps with differences. That was a wrong guess: control already sent only the changed shards and nodes.
But a zone's loss changes *every* shard five times: the shrink, its members' marks, the commit, their marks again, and their positions if a gateway died too. Each time the whole entry went, at about 100 bytes.

`BenchmarkFleet` runs the real controller on a fake clock, without etcd or sockets. Its members report what working ones would. There are 32 gateways, and a third of those die with the zone. Each figure is one run, on a busy 2.8 GHz Xeon.

| MB of maps from the controller; nodes | 252 | 501 | 1,002 | 2,001 |
| --- | --- | --- | --- | --- |
| a zone's loss: whole entries | 23 | 87 | 336 | 1,331 |
| **edits** | **1.6** | **4.9** | **17** | **60** |
| for comparison, heartbeats in those 30 s | 1.6 | 3.1 | 6.1 | 12 |
| its return: whole entries, edits | 39, 3.5 | 141, 10 | 538, 33 | 2,097, 114 |
| forming: whole entries, edits | 29, 6.0 | 108, 20 | 423, 70 | 1,644, 265 |

A loss makes 10 to 13 versions at every size, since a tick gathers all that has happened. So gathering more was not tried: the bytes follow the changes to each shard, and not the versions.
The controller's CPU is the same within the noise, at 4 to 6 s in those 30, and is mostly its ordinary planning. It keeps up to 12 forms of each entry.
A node pays for the edits, since it encodes the entries that it has: 90 to 140 CPU-ms for the whole loss at 2,001 nodes, against 25 to 40. It still saves the whole map for each version that concerns it.

**The design.** Shards change alike, but hold different numbers of different lengths. So a script counts in varints and not in bytes, and the numbers that it cannot copy go in a stream of their own. The 2,001 commits then have 69 distinct scripts, and deflate to 1.5 bytes each.
The edits know nothing of a shard's fields, so a new field needs no work. A packed delta gives exactly the entries that a plain one would, or fails its hash. So leases, standing and recovery see nothing new.
The hash covers the changed entries and not the whole map. A member may rightly know more than control about the others, and the first heartbeat of a connection already compares whole maps.

**The floor.** While each node gets every shard from control, a loss must send each survivor an arbiter (1.4 bytes a shard), and two positions with their random tags (at least 10). That is 31 MB, so 60 is within twice the floor.
The positions are 34 of the 60 MB, and are recorded only if a gateway has died. Forming is mostly random machine IDs and incarnations.

**What would remove the square, and was not built.**

| design | why not |
| --- | --- |
| Nodes hand maps on, over the relays' mesh | It puts a node that may be paused between control and a shrink. 60 MB is half a second of a 1 Gbit/s link, spread over 25 s |
| A node hears only of its own shards | A version would no longer name one map. Gateways take leases and whole maps from any node, and control recovers from them |

At the limit of 4,096 nodes a loss would take about 240 MB.

## Other costs that grew too fast

| cost | before | now |
| --- | --- | --- |
| A gateway that renews its lease from the nodes judged the quorum, over the whole map, at each answer. That is every 1.25 s while control is down | 314 to 385 ms at 2,001 nodes, and 36 to 49 at 600 (`BenchmarkRenewFromNodes`) | 14 to 22, and 4 to 5. It judges all the answers that have come |
| A cut-off gateway that asked every node was sent a whole map by each | 2,000 maps, or about 500 MB | It asks for versions, and then three nodes at a time for their maps |
| After a loss of power, with control still down, every node dialled every other each second | 4 million handshakes a round | 128 nodes a round. Hearing all 2,000 without control now takes at least 16 s. This was found by reading, and not run at size |
| The controller rebuilt every shard's reports for its gauges at each tick | 31% of its planning, in a profile | once a second at 2,000 shards. The totals are too noisy to show the gain |

These were left. Placing 2,001 shards holds the controller for 0.5 s, once. A loss's longest tick is about 0.15 s. Each gateway's heartbeat walks all sessions, which is a tenth of the controller's CPU with 32 gateways.
Every delta still carries the whole list of deletes. A new controller knows only the present version, so it sends a whole map, of 82 kB, to each member that had missed the last change.

## The start that stayed at 1,199

**The cause of that one node's silence was not found.** Its logs are gone. The same release joined all of 290 nodes on two cores in 16 starts of 16, which is 4,640 nodes against the study's 3,600. Reading the agent and the transport showed no wait without a limit.
The study's machine was at the end of its memory, and nobody checked that the process was alive, so the kernel may have killed it.

What made one node stop the cluster is certain: `--nodes N` needed all N to be heard within the same 2.5 s. Among 2,000 machines, one that is dead or paused is the normal case.
Now 99% will do, once no new name has been heard for 15 s. The cluster still gets N shards, and late nodes get replicas by balancing. Under 100 nodes nothing changes.
Counting every name that had ever joined was rejected, since a node that was started once under a wrong name would then be placed.

Those starts showed one more thing. With control on the same two cores as 126 starting nodes and TLS, its first election took 20 s, and one start took 69 s in all. Control needs cores of its own.

## At size on one machine

**2,000 shards on 30 nodes,** with 300 lines a shard and 1% of requests stalling, formed in 8 s. At one job a second all 50 jobs were complete, through the kill of a zone, and none of 250 checked answers was wrong.
The median took 300 ms and the worst 1,361, on cores that others shared. No fixed limit was met. A first run, on 36 nodes at two jobs a second, got two cores in all: 64% were complete, no more before the loss than after it, and none was wrong.

**2,001 real agents in one process,** with real control and no replicas, had all joined 5 s after the election. They then **did not finish forming in 150 s,** on eight cores that others shared.
Each agent needs at least 60 CPU-ms for the maps of a forming, so heartbeats came late. Control marked nodes down and up, which made 700 maps and more work, and changed hands three times. That reading is from control's counters, and not from a profile.
This is 250 nodes a core, so it says little of a fleet. But nothing slows the maps when members fall behind on them, and a starved cluster may stay so. Sending a node no further map until it has reported the last was [tried and not kept](#what-a-version-costs-a-member).

## 2,013 processes on 33 machines

Each machine had 8 cores and 61 nodes, with `GOMAXPROCS=1` and TLS. Control and three gateways had machines of their own. The build was `168e5323`.

**It formed in 10, 13 and 12 s, in three starts of three.** Control sent 192 to 196 MB and made 66 to 70 maps. The controller took 260 MB, and a gateway peaked at 600.

Then 10 jobs a second ran on 3,000 container lines a shard, with 1% of requests stalling, and one zone's 671 processes were killed.

| | jobs | complete | p50 ms |
| --- | --- | --- | --- |
| calm | 305 | 100%, with a p99 of 256 ms | 122 |
| the first 10 s of the loss | 103 | **52%** | 1,284 |
| the next 50 s | 482 | **97.1%** | 205 |

None of 4,260 checked answers was wrong. Control sent 36 MB in the 50 s after the loss, in 139 maps.

**So the goal of complete jobs through the loss is missed.** The suspect is the 61 nodes on a machine, which each decode and store every map: one machine's load average was 33 on its 8 cores, and control marked some living nodes down and up again.
That is not proved. 477 nodes with a machine each lost no job when their zone stopped. A loss's maps cost a node 90 to 140 ms of CPU with edits, where they cost 25 to 40 before, so fewer and cheaper maps were tried next.

## What a version costs a member

These are at about 2,000 nodes, on one core of a busy EPYC. `BenchmarkMapsOfALoss` gives an agent four versions that each change every shard, and encodes each for saving. Each row adds one change, and has three alternating runs.

| a node's loss | CPU-ms | MB allocated | allocations |
| --- | --- | --- | --- |
| before | 35 to 41 | 23.3 | 252,000 |
| an edit's word offsets stay on the stack | 26 to 29 | 18.2 | 244,000 |
| `pb.Map` sorts its keys on the stack | 27 | 16.2 | 100,000 |
| the saved form's buffer is sized at once | **21 to 23** | 13.0 | 100,000 |

Most versions move nothing: they record marks, or a node's health. Yet each rebuilt every table. These are single runs, and the last two were of the code lifted into a benchmark that was not kept.

| for each such version | before | now |
| --- | --- | --- |
| A gateway chose first replicas and sectors afresh, which also ended every relay's term (`BenchmarkAdopt`) | 10 ms and 2.6 MB | 0.03 ms. It compares the sites and places, and keeps its tables |
| A node sorted the fleet to find its sector | 0.43 ms | 0.01 |
| A node's reconciler copied every shard to the heap, and listed its peers | 0.33 ms and 0.7 MB | under 0.08 |

**The cost still follows the map's size, with a small factor.** A version that changes one node and one shard takes an agent 0.5 ms, mostly to copy the two flat lists that every reader indexes. One that concerns the node is still saved whole, before the node acts on it.
A log of deltas on disk would spare about a quarter of that CPU and none of its fsyncs, for a new stored form. It was not built.

**One map in flight was not kept** ([patch](../rivals/one-map-in-flight.patch)). In `BenchmarkFleet` at 2,001 nodes, run twice, a loss took 10,600 updates in place of 12,800, and 57 MB in place of 60. But it made 11 versions in place of 10, and the return 29 or 30 in place of 23.
A member reports early only if its own reports change, so one that keeps up could wait a second for a shrink. Holding back only from members that are late would gain little, since the backlog has bounds already.
Control sends nothing to a member that has been silent for 2.5 s, and then one delta. An agent saves and publishes only the newest map that it has. That benchmark's members are never starved, so this is from reading.

**Maps may not be the main cause of the miss.** At 140 ms each, 61 nodes need 1.1 s of their machine's 8 cores, which does not explain 50 s of trouble. The 139 maps came to 36 MB, and an orderly loss in which no gateway dies needs about 26.
The survivors also take half as many searches again, on replicas with cold caches, and a machine's nodes share one disk for their fsyncs. A profile of a survivor would decide.

## The basis of the sizes for 5 million lines a second

A node then takes 2,500 lines a second, and was measured at 9,600 in a bulk load. A gateway takes about 100,000, and was 70% busy at 160,000. Each gateway keeps two connections to every node.

## When `--nodes` stops waiting

With `--nodes N`, once 99% of the nodes have joined, control waits only 15 seconds for the next.

## 2,013 processes again, with cheaper maps

`134d830d` ran as before, on other hosts, once. It formed in 21 s, counted from the start of the first gateway.

| | jobs | complete | p50, p99 ms |
| --- | --- | --- | --- |
| calm | 290 | 100% | 95, 479 |
| the first 10 s of the loss | 93 | **81%** (52 before) | 164 |
| the next 50 s | 507 | 100% (97 before) | 114, 652 |

None of 4,895 checked answers was wrong. All 18 misses came 3 to 6 s after the kill, when control shrinks every shard: 6 were partial and 12 refused. So the goal is still missed, for three seconds.

Two survivors' kernels were sampled. From 2 to 5 s after the kill they were 19 and 27% idle, against 40 and 73% before it, and waited for their disks under 1% of the time. So the disk was a wrong guess.
Each node used about 27 CPU-ms a second then, against 3 or 4 before. With 61 nodes on 8 cores that may fill a machine for a moment, and would be nothing to a node with a machine of its own. We have not run 2,000 machines.
