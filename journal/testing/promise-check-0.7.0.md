# An independent check of the promises, before 0.7.0

**Result of [the final rounds](#the-final-rounds).** No saved line was lost and no answer was wrong, in 31,071 acknowledgements, 128,330 answers and 126 faults. Eleven deadlines of under 2 s were missed, in the round of floods.

**Result of the first pass.** On 36 nodes in three zones, no saved line was lost and no answer was wrong. That rests on 48,611 acknowledgements of 4.3 million lines, 124,546 answers and 218 faults.
Two promises about time were broken on a crowded machine: 80 short deadlines were missed, and one round with a heavier load broke `available` 246 times, while another cluster was flooded on its cores. The checker wrote none of the features, and changed nothing in the judge.

## Method

[The fault tool](fault-testing.md) records what clients send and get, and judges it, as in [the last check](promise-check.md). This pass began with what 0.7.0 changes, and with the scenes that the last check did not play.
Two clusters ran at a time, on the same 12 cores, beside other work. A remote cluster is small, and 80 ms away. To repeat a round:

```sh
go run ./tools/fault run --out /dev/shm/fault --nodes 36 --machines 18 --shards 36 \
    --lines 1000 --bulk-lines 2000 --reads 25 --in-turn --seed SEED --faults SCENES FLAGS
```

## The first pass

The first four rounds are of 43da2a81, the last is of eda718db, and the others are of 45e07cad. The load is the machine's average at a round's start and end, on 32 cores.

| seed | scenes and flags | faults | answers | late | unavailable | load |
| --- | --- | --- | --- | --- | --- | --- |
| 287857092 | `pause/node,cut/two-nodes,pause/zone,one-way-cut/two-nodes,pause/two-nodes,ragged-cut/gateway,flap/two-nodes,pause/relay,pause/gateway,cut/zone,pair/away,pair/restart-alone,storm/one-shard` | 21 | 5,829 | 0 | 0 | 116, 95 |
| 92880854 | `settings/cut-site,settings/pause-node,delete/node` `--upgrade-from` the program of 7ca0bd1d | 37 | 3,616 | 1 | 0 | 116, 108 |
| 382711307 | `settings/pause-site,settings/cut-node,settings/quota-cut,pause/two-nodes,cut/two-nodes` `--upgrade-from` that of 0.6.0 | 39 | 3,963 | 0 | 0 | 108, 99 |
| 616441241 | `remote-*` | 14 | 5,083 | 0 | 0 | 94, 123 |
| 106292490 | `restore/after-loss,delete/restore,restore/after-retention,delete/storm,delete/folded-old-disk,pairs-backup` `--small-segments` | 15 | 6,956 | 4 | 0 | 99, 177 |
| 487015223 | `retention/node,retention/datasets,retention/wrong-clock,stepped-clock/node,stepped-clock/gateway,stepped-clock/everything,grow/node,grow/stale-gateway,grow/storm` `--small-segments` | 18 | 6,979 | 0 | 0 | 123, 149 |
| 194767437 | `archive-node,archive-delete,archive-storm,archive-empty-disk,archive-away,archive-lost-shard` | 10 | 6,009 | 2 | 0 | 171, 116 |
| 312741468 | `power-loss/node,power-loss/zone,power-loss/everything,power-loss/all-nodes,pair/lost-disk,pair/cut-off-with-arbiter,pair/rebuilt` `--real-disks --rebuild-after 15s` | 12 | 6,483 | 0 | 0 | 149, 106 |
| 667838569 | `overload-with-faults,overload-one-caller,overload-with-faults` | 5 | 23,988 | 21 | 0 | 106, 185 |
| 961513864 | `pause/two-nodes,cut/two-nodes,pause/two-nodes,slow-disk/two-nodes,one-way-cut/two-nodes,pause/two-nodes,full-disk/two-nodes,lasting/two-full-disks,failing-disk/two-nodes,pair/away,pair/with-arbiter,pair/early,pair/away,move/storm,storm/one-shard` `--small-segments --reads 80 --lines 4000 --shards 18` | 30 | 35,647 | 52 | [246](#the-heavier-round) | 116, and 185 midway |
| 283525557 | `remote-kill-node,pause/two-nodes,cut/two-nodes,pause/zone,remote-loss,pair/away,storm/one-shard,grow/node,stepped-clock/gateway,overload-with-faults` `--small-segments` | 17 | 19,993 | 0 | 0 | 178, 79 |

`lasting/two-full-disks` does not suit a cluster of this size, and was not played. The last round broke no rule, but the tool failed it, since it merged no segment.
The rounds had 4.4 million relayed requests, 92,058 hedges and races, 3,506 shared answers, 59,061 appeals to arbiters and 2,191 diverted batches.

Two more rounds ran alone on the 12 cores, at 721a8b79 and a load under 30. They broke no rule, had no late answer, and are not in the totals:

- Seed 677061724 played `pause/two-nodes,delete/node,delete/storm,delete/old-disk,delete/calm` with `--small-segments --shards 12 --lines 2000`, and had 1,668 answers. It too merged no segment, which the tool calls a failure.
- Seed 331816167 played `overload-ingest-gateways`, and had 4,442 answers. Offered three times its capacity, the cluster served 94% of that capacity.

## The final rounds

They repeat overload, a loss of power, a zone and a node, changes of settings, deletes, the archive, a remote cluster and both upgrades, at 2aa333ed, after which only documents changed. The checker chose the rounds, and the seeds were drawn at random.
Two clusters ran at a time, on 16 cores each. The load is the highest during the round.

| seed | scenes and flags | faults | answers | late | unavailable | load |
| --- | --- | --- | --- | --- | --- | --- |
| 959130898 | `overload-one-caller,overload-with-faults,overload-one-caller,overload-search-gateways` | 5 | 94,827 | **11** | 0 | 47 |
| 531396857 | `power-loss/node,power-loss/zone,power-loss/everything,power-loss/all-nodes,pair/rebuilt` `--real-disks --rebuild-after 15s` | 7 | 3,201 | 0 | 0 | 31 |
| 160540714 | `cut/zone,pause/two-nodes,cut/two-nodes,pair/away,pair/lost-disk,pair/restart-alone,pair/delete,pair/cut-off-with-arbiter` | 18 | 8,556 | 0 | 0 | 35 |
| 739451075 | `settings/cut-site,settings/pause-node,settings/quota-cut,delete/node` `--upgrade-from` the program of 7ca0bd1d | 38 | 3,709 | 0 | 0 | 42 |
| 949761310 | `remote-cut,remote-cut-replies,remote-loss,remote-kill-gateway,remote-pause-node,remote-pause-gateways,remote-kill-nodes,remote-cut-and-own-node` | 9 | 3,167 | 0 | 0 | 47 |
| 323471147 | `archive-node,archive-delete,archive-empty-disk,archive-away` | 5 | 4,574 | 0 | 0 | 33 |
| 422421325 | `settings/pause-site,settings/cut-gateway,delete/storm,delete/old-disk,delete/restore` `--upgrade-from` that of 0.6.0 | 43 | 5,702 | 0 | 0 | 35 |
| 221444957 | `overload-ingest-gateways` | 1 | 4,594 | 0 | 0 | 26 |

The late replies were up to 312 ms late. The five that the tool printed came during one caller's flood, with timeouts of 20 or 100 ms, and the gateway said that it had taken 0 to 84 ms.
So they probably waited for a processor outside the gateway's handler, on cores that 36 nodes and 256 clients shared. They stand as misses. Neither flood got the other caller refused.
Offered three times its capacity of searches, the cluster served 167% of that capacity.

No round here has a zone and a node away just after an upgrade, which [is known to refuse some writes](../bugs/open/bug-change-beside-missing-shard-stops-diverting.md#the-same-refusal-after-an-upgrade).

## The promises

This table is of the first pass.

Names in code are the rules of [the guarantees](../../docs/guarantees.md#what-holds). Every rule was applied in every round.

| promise | verdict | evidence |
| --- | --- | --- |
| `durable`, through a loss of power too | held | 48,611 acknowledgements. Power was cut, on ext4, to a node, a zone, all nodes and everything |
| `present` | held | 101,024 complete answers, and 1.7 million lines read back at the rounds' ends |
| `once`, also when settings change after an upgrade | held | 5,239 batches sent more than once, and 11,987 lines seen on two shards. [The last check's repeats](promise-check.md#a-retry-across-the-upgrade-from-033) did not come back with the same scene |
| `genuine`, `ordered`, `range`, beside wrong clocks too | held | 14.5 million lines in answers, and 12,160 overviews |
| `named` | held | 15,852 partial and 7,670 busy answers |
| `exact`, now that homes are told of diverted batches | held | 19,503 counts with one right total, 9,980 statistics, and 2,191 diverted batches |
| `tail` | held | 206,295 lines, and 75 announced gaps |
| `deleted`, through restores, old disks and the archive | held | five scenes, and the middle of each upgrade. Five later scenes had erasing by column |
| `current` | held | five scenes, each after an upgrade |
| `protocol`, `sound`, `recovers` | held | no crash, and healthy within 7.6 s of each fault. At most 516 MiB a member in the overload of ingest |
| `available` | **broken** in one round | 33,789 answers had to be complete during a fault, and were. See [the heavier round](#the-heavier-round) |
| `deadline` | **broken** | 80 of 124,546, all with a timeout under 2 s, and 73 of them in the two heaviest rounds |
| one caller's flood gets no other refused | held | one flood of 20 s. Each of the last check's floods had a refusal |
| the upgrade rolls, from 7ca0bd1d and from 0.6.0 | held | 30 steps each, to cluster version 9 |
| backups and restores, retention, added shards, drains | held | 107,900 restored lines, and eight scenes for the others |
| the archive: cold lines are found and deleted, and a store that is away makes answers partial | held | six scenes, one with a lost shard |
| agents' tools: the status is true, and results fit | held | 11,191 results, each of one cluster |
| clusters: the rules above hold across them, and an answer is complete only if each cluster's is | held | 11,613 verdicts on several clusters, also beside a lost zone, diverted batches, added shards and a flood |
| clusters: a remote that is cut off or dead is named, in time for the others' lines | held | 871 answers had all but the absent remote's lines |
| clusters: one of a remote's gateways stands in for another | held | killed, and paused |
| clusters: a tail spans them, and resumes at any gateway | held, on [small clusters](#two-small-clusters) | 11,305 lines, each once |
| clusters: the default is this one; two may name each other; one with two names is refused; a line cannot forge its cluster; a delete stays in its cluster, and says so | held, on small clusters | one question each |
| clusters: roles, 403, audit, replaced token files; patterns, alerts, LogQL and the page across them | not checked | their own tests cover them |
| `swift`, published speeds, and searches at three times capacity | not checked | they need a quiet machine |
| the upgrade from 0.5.0; recovery of a whole cluster from the archive; S3; very large deletes | not checked | |
| alerts, patterns, context, Loki's API, the query language, parsing, shippers, `ship`, sign-in, the page | not checked | their own tests cover them |

### Two small clusters

The fault tool's tails ask only one cluster. So a script, which was not kept, joined two clusters of four nodes and two gateways on loopback, at eda718db. Each named the other.
It killed, and paused, one or both of the remote's gateways, and one, two or all of its nodes. Meanwhile it sent keyed lines to both, searched both, and followed a tail by its cursor, through eight connections to either gateway.
The tail showed every acknowledged line once, with no gap. Of 151 searches 9 were partial, and none lacked a saved line of a cluster that it called complete.

### The heavier round

That round had three times the reads and four times the checked lines, on 18 shards, to divert more batches. It diverted 1,698, and no answer was wrong. But 244 answers were busy, and 2 partial, when they had to be complete.
The first came with a zone cut off and a node flapping, so the arbiters were suspected. That guess was wrong, as far as two findings go:

- All 246 began in the 20 s in which the other cluster, on the same 12 cores, was flooded by 256 clients. The round's later loss of a zone and a node cost none.
- The same seed, at eda718db, played the same faults up to that scene's end, beside a cluster with no flood. None of its 16,056 answers was wrong or unavailable, and 9 were late, at loads of up to 136.

They stand as misses. Two clusters of this size are enough to raise the load from 25 to 136 on 12 cores, so part of each round's load was the check's own. Give each cluster its own cores.
One more round of four `archive-*` scenes (seed 791900752, at eda718db) had only 6 cores, beside that repeat. Its 3,929 answers were right, and 6 were late. Neither round is in the totals above.
