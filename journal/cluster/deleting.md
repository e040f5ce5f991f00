# A delete is a list of line IDs that every node keeps

**Decision.** The gateway resolves the query once, from a complete answer, into a record of line IDs. Every node and control keep
the record, the map lists it, and a new epoch of every shard demands it. Replicas hide the rows at once, and then rewrite them as
blank lines. It landed in 17f866f and f51ef02. [The manual](../../docs/deleting.md) has the promises and the limits.
The record has since gained [the query as well](delete-rules.md).

## The problem

A leaked password stayed until retention dropped everything of its age. Removing it is hard because everything else in the system
works to keep a line: a pull copies it to a replica that lacks it, a keyed retry stores it again, a stand-in shard takes it when its own
is down, a restore brings it back, and a node may return with last week's disk. The text also lies in dictionaries, indexes, the log,
damaged files and retired replicas.

## What a delete is

Only the last option was built. The others were reasoned about.

| option | why not |
| --- | --- |
| a stored query, applied to every search | it keeps the secret for good, and hides later lines. Arrival time cannot bound it, since the copies of a batch differ in that |
| tombstone batches, saved by the quorum write | this was our first plan, since barriers and repair would carry them unchanged. But they are lost with a shard's disks, just when an older backup gets restored. A stand-in, an added shard and a retired replica would not have them. Each of those needs a rule of its own |
| line IDs in the map | a record may take 2 MB, and the map goes to every member on each change |
| **records beside the map, which lists their hashes** | every node has every record, so it does not matter which shard a line comes back to |

The price is that records never expire and are kept everywhere, hence the limit of 1,000 deletes and 64 MiB, until [volumes](delete-volumes.md) ended it.

The epoch is what makes "on any replica" true without a new protocol. A barrier already proves that a replica knows the newest epoch.
The epoch now carries a number of deletes, and a replica that has fewer refuses to answer. A gateway sends its own number too,
which covers the partial answers that skip the barrier.

We expected to need a mark for an absent line in each format. A blank line with its old time needs none: IDs stay, the writers
are unchanged, and the record hides the blank. Erasing keeps no state on disk, since a second pass finds the lines blank.
A cluster with no deletes pays a check for nil. With deletes, removing the hidden rows was about 5% of a search's CPU time in one profile.

## What the simulation found

The first 1,500 seeds with deletes (909ad8a) found two bugs.

- A file that a failing disk would not remove was forgotten, so `status` said "erased" with the text still there. The store now
  remembers such files and tries again.
- Deletes in quick succession starved repair, because each new epoch restarted it. While a shard is unhealthy, control now takes one delete in 5 s. The wait for a dead node needed [a fix of its own](../bugs/fixed/bug-deletes-hold-back-repair.md).

The next 17,000 seeds gave no wrong answer. One of them, 7007311 at 837edba, failed writes for 5 s. A swap committed as a zone was
cut off with the controller, and left a gateway's map stale. The deletes played no part, and [it is mended](stale-gateway-map.md).

Nine planted bugs were each found within 5 to 294 seeds. Two of them remove a line that did not match. A tenth, in which the gateway does not
send its number, survived 1,500 seeds. A test on real processes (837edba) fails with it. The fault tool ran 8 scenes with 16 faults and 5,371
answers, and broke no rule. It caught its planted `greedy-delete` in the first scene.

## What it costs

Through the real command, on three nodes with TLS and 3 million lines, one run each:

| lines that match | the command returns in | erased after a further |
| --- | --- | --- |
| 3,000 | 1.0 s | 6.8 s. Files with the secret, raw or decoded, went from 12 to 0 |
| 999,000 | 2.1 s, with a record of 2 MB | 7.3 s |
| 2,997,000 | 47 ms, refused | |

The goal was that the main job's p99 does not change beside probes and a delete. It is met for probes, and **missed while erasing**.
We measured on a quiet machine: three nodes of 2 cores, three shards of 3.6 million plain lines, and 50 jobs a second, with 1% of
requests stalled for 500 ms. Each phase took 40 s, and ranges cover two seeds. The delete took about 38,000 lines from all over the
data, so every segment was rewritten, which is the worst case. No answer was wrong.

| phase | p50 | p99 | the nodes' cores in use | erased in |
| --- | --- | --- | --- | --- |
| calm | 7 ms | 27 to 33 ms | | |
| 200 probes a minute | | 28 to 32 ms | | |
| erasing, paced like a merge | 10.3 ms | 53 to 58 ms | 3.65 | 51 s |
| erasing at a quarter of a core (8e3a945) | 9.6 to 9.9 ms | 45 to 52 ms | 1.5 | 98 s, the end of it with no searches |

We guessed that the share of CPU was the cause, but cutting it by more than half took only 7 ms off. Timing the gaps between pauses
then showed that a rewrite read a segment's lines for 25 to 100 ms without one. At ba75041 it reads 4,096 rows at a time, and the longest
stretches are 5 to 11 ms.

All three replicas of a shard erase at the same time, so a hedge has nowhere better to go. We reasoned about having them take turns, and did
not build it. What slows a search is the node's processors, and a node holds replicas of several shards, so it would nearly always be the turn of one of them.
Turns by node would need a schedule for the whole cluster, and gateways that know it.

We tried a tenth of a core, giving way to running searches as a merge does (aa7a5c0). In three runs at 3bf0c7d on a quiet machine, with phases of 30 s, the p99 was 29, 31 and 35 ms
before the delete, and 31, 33 and 34 while erasing. No answer was wrong. But erasing took 73 s in a fault run, whose limit is 60.
So it has a quarter of a core again, and still gives way (18cee9b). In one such run there, the p99 was 33 ms before and 37 while erasing, and the nodes used 0.7 and 1.5 cores. The erasure had not ended after 32 s.

## Speed on three nodes

At commit da2b4cc, on three nodes with 3 million lines and a busy machine, a delete of 3,000 lines returned in 0.5 s, and they were erased 10 s later.
At 4ed6b19, one of 999,000 lines returned in 2 s.

A node that is being searched erases with a quarter of one core, and lets searches go first. With every segment to rewrite, the main job's
p99 rose from 33 ms to 37 ms, in one run at commit 18cee9b. That was on nodes of 2 cores, with 3.6 million lines a shard and 50 jobs a second.

## Details that the manual leaves out

A delete with a range says how many matching lines lie outside it. An empty `--from`, `--to` or `--dataset` is refused, as is `--to` alone. A delete in parts prints its progress, and a restore counts the deleted lines that it leaves out.
Every delete rewrites the segments that it touches, which is why one delete of many values is cheaper than many.
Each node keeps about 400 bytes for each delete, 16 for each value, and 35 for each batch that had a deleted line.
