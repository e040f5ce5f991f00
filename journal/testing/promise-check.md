# An independent check of the promises, before 0.6.0

**Result.** At 8f35afbc, on 33 and 36 nodes in three zones, no saved line was lost and no answer was wrong. That rests on 32,370 acknowledgements of 12.4 million lines, 113,713 answers and 148 faults.
Two promises about time were broken on a crowded machine: 86 deadlines were missed, and one caller's flood got three of another's reads refused.
Earlier rounds found one bug, which is fixed, and met one listed exception that stores lines twice. The checker wrote none of the features.

## Method

[The fault tool](fault-testing.md) records what clients send and get, and judges it. It lacked four things, which it now has:

- A fifth as many reads again go through `/mcp`. They are held to the same lines, order, counts and deadlines, and to `max_bytes`.
- `--upgrade-from` starts a cluster on an earlier release and rolls it in a random order. Halfway, lines are deleted, nodes fail, and disks are emptied or go back.
- `overload-with-faults` fails nodes while answers are shared and trains run. `overload-one-caller` floods with one token, and excuses nothing for the other.
- `pair/rebuilt` keeps a zone down until it has been rebuilt, with a node away when the copies are due.

**33 nodes on 33 machines use no relays.** Relays need 96 nodes, or 30 that share machines in twos. Races need a machine for every two shards. So 36 nodes on 18 machines is about the smallest cluster with both.
The final rounds had 3.2 million relayed requests, 61,674 hedges and races, 8,361 trains, 2,681 shared answers, 41,050 appeals to arbiters, 700 diverted batches and 46 MB of copies. No metric counts trains, so the checker's build had one more log line.

## The rounds

Three clusters ran at a time, on 8, 8 and 6 cores of a machine whose load average was 200 to 430. Other work shared those cores. To repeat a round, with its files in memory:

```sh
go run ./tools/fault run --out /dev/shm/fault --nodes 36 --machines 18 --shards 36 \
    --lines 1000 --bulk-lines 2000 --reads 25 --in-turn --seed SEED --faults SCENES FLAGS
```

| seed | scenes and flags | faults | acknowledged | answers | late | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 756401765 | `power-loss/node,power-loss/zone,power-loss/everything,power-loss/all-nodes,pair/rebuilt` `--real-disks --rebuild-after 15s` | 7 | 2,125 | 4,070 | 3 | 0 |
| 324732926 | `cut/zone,pair/away,pair/lost-disk,pair/restart-alone,pair/delete,pair/zone-returns,pair/cut-off-with-arbiter,pair/away,pair/lost-disk` `--real-disks` | 25 | 6,344 | 13,065 | 0 | 0 |
| 644140529 | `kill/relay,pause/relay,cut/relay,delete/folded,overload-one-caller` `--upgrade-from` the program of 7ca0bd1d | 39 | 3,627 | 20,967 | 5 | 1 |
| 703362249 | `settings/*,cut/two-nodes,pause/two-nodes,storm/one-shard` `--upgrade-from` that of 0.5.0 | 48 | 4,702 | 8,822 | 4 | 0 |
| 782343349 | `overload-with-faults,overload-one-caller,overload-with-faults` | 5 | 2,187 | 27,220 | 15 | 2 |
| 444505933 | `overload-search-gateways,overload-ingest-gateways` | 2 | 9,045 | 30,858 | 50 | 0 |
| 405335625 | `delete/node,delete/storm,delete/old-disk,delete/folded-old-disk,lose/lagging-survivor,archive-node,archive-delete,archive-storm,archive-empty-disk,archive-away,archive-lagging-survivor`, with `--nodes 33` and no `--machines` or `--shards` | 22 | 4,340 | 8,711 | 9 | 0 |

Ten earlier rounds, from 8b730e87 on, had 45,805 acknowledgements and 143,684 answers, at loads of up to 900, and were late or refused far more often. What they found is [below](#what-was-found).

## The promises

Names in code are the rules of [the guarantees](../../docs/guarantees.md#what-holds). Every rule was applied in every round.

| promise | verdict | evidence |
| --- | --- | --- |
| `durable`: an acknowledged line is on two disks, and outlasts a loss of power | held | 32,370 acknowledgements. Power was cut, on ext4, to a node, a zone, all nodes and everything |
| `present`: a complete answer has every saved line | held | 77,570 complete answers. Each round ended with a complete read-back: 881,994 lines one by one, and the bulk by counts |
| `once`, through hedges, races and retries | held, but see [the upgrade](#a-retry-across-the-upgrade-from-033) | 9.6 million lines in answers; 3,398 batches sent more than once; 2,302 lines on two shards |
| `genuine`, `ordered`, `range` | held | the same lines, and 6,185 overviews |
| `named`: each shard is answered or missing | held | 5,795 partial and 30,348 busy answers |
| `exact`, with one driver for sums and diverted batches in the first round | held | 16,733 counts with one right total, 4,873 statistics, 700 diverted batches |
| `tail` | held | 110,987 lines, and 41 announced gaps |
| `deleted`, by query and by a list of 50,000 values, and once folded | held | 91 deletes, most of which took nothing and served to fold the others |
| `current`: masks, aliases, roles, `sample` with `by`, and `remove` | held | 8 scenes and 22 changes, beside paused and cut members. The sample has an exact oracle |
| `protocol`: overload slows senders and drops nothing | held | 1,770 writes were told to retry. At three times capacity, 131% of it was served for searches, and 67% for ingest |
| `sound`: no crash, and bounded memory | held | at most 553 MiB a member in those two overloads |
| `recovers` | held | healthy within 7.5 s of each fault, and a zone rebuilt in seconds |
| `available`, with a zone down and one more node, by arbiters | held | 18,018 answers had to be complete during a fault, and were |
| `deadline` | **broken** | [86 of 113,713](#late-and-refused-reads). 84 had a timeout of 500 ms or less |
| one caller's flood gets no other refused | **broken** | [3 reads](#late-and-refused-reads) in two floods of 20 s |
| a shared answer has what was saved before each of its requests | held | 2,681 shared answers |
| relays, races and trains change no answer | held | the counts above, with relays killed, paused and cut |
| paced copies keep answers right | held | one zone's rebuild. Its shards were too small to test the pace |
| the archive: cold lines are found, deleted and erased, and a store that is away makes answers partial | held | six scenes |
| the upgrade rolls, from 7ca0bd1d and from 0.5.0 | held | 30 steps each, to cluster version 8 |
| agents' tools: the status is true, pages skip nothing, and results fit | held | 6,157 results of `search`, `count` and `stats`. 1,177 were truncated and 548 partial |
| a quota holds up only its own dataset, and drops nothing | held | two scenes. A script also killed the real `ship` three times, beside a dead node or gateway: 107,000 lines, each stored once |
| alert routing: labels, annotations, and each receiver by itself | held | that script, on 33 nodes, with three Alertmanagers' stand-ins and a webhook, while one was down, and a node, each gateway and the controller died |
| `swift`, and all published speeds | not checked | they need a quiet machine |
| deletes of over a million lines, or over 1,000 deletes; the disk forecast before a copy; nodes as the overloaded role | not checked | |
| patterns, context, sorted lines, Loki's API, the other three tools and `shardlight mcp` | not checked | |
| backups, recovery from the archive, S3, retention, added shards, wrong clocks | not checked | most have scenes, which were not played |
| the query language, parsing, other shippers, `ship`'s files, sign-in, the page | not checked | their own tests cover them. They are most of the 851 promises that were listed for 30189e7e |

The scripts for alerts, for `ship` and for the [two old questions](#two-old-questions) were not kept.

## Would the checker notice?

Each bug was planted in a cluster of 36 nodes.

| planted | reported |
| --- | --- |
| `late-join`: a search shares an answer that is under way | `exact` 832 times, `present` 212 |
| `hopeful-tool`: a tool calls a partial answer complete | `named` 56, `present` 15, `exact` 5 |
| `summed-twice` | **nothing in a round of 155 answers,** where the doubled page was probably an empty shard's. `exact` 11 times in one of 1,895 |
| `no-fsync` | `recovers`, `sound` and `tail`. The cluster noticed its own loss, and stayed partial |

### A second reading of 0.6.0's changes to tests

| change | verdict |
| --- | --- |
| A delete that never succeeded binds no answer | As strict. The tool gives a delete up only by failing the run, or once the run has failed |
| `late-join` is played in `overload-with-faults`, and must break `exact` | Sound. The first scene caught it, and the same scene without it broke nothing in 29,364 answers |
| A tool's statistics that were cut owed no row | Too loose. A cut `top` must now have the highest rows |
| A race may take 2.5 barriers, where a standby had under 2 | Too loose. A race needs exactly 2 on the fake clock, which is now the bound |
| The page's test of a slow store had no delay during its set-up, and repeated `admin apply` for any trouble with the archive | Too loose. The delay is back, and a repeat needs a request that the store itself held up |

## What was found

### An agent's search passed its deadline

Beside two paused replicas, four calls with a timeout of 2 s took up to 2.9 s. A page that did not fit was read again with the whole timeout, and each read waited 1.5 s for the missing shard.
The reads now share one timeout. If the second fares worse than the first, or has no time, the first one's lines are given as truncated, with no cursor. Passing on only the time that is left would have turned a slow complete answer into a partial one.
The test is `TestAPageThatIsReadAgainKeepsItsDeadline`.

### A retry across the upgrade from 0.3.3

One round rolled from 7ca0bd1d, and then changed the rules (seed 750436966, at 94cd9664, with `settings/cut-site`). Thirteen keyed requests were then stored twice, and complete answers repeated their lines. One deleted line came back with them.
All had first been sent before the cluster version rose, and so had no receipt. The fault model listed the repeat, but not that it could undo a delete. [It has since been fixed](../bugs/fixed/bug-retry-from-before-receipts-repeats.md). The new rules matched none of these lines.
The same steps from 0.5.0 held. **The final round from 7ca0bd1d changes no settings,** so it does not show this again.

### Late and refused reads

For 85 of the 86 late replies, `/healthz` on a gateway also took over 100 ms within a second of it. So the gateway or the recorder was short of processors. That does not say whether other programs took them, or the flood.

- 46 came during one caller's flood, or at three times capacity. The two with a timeout of 2 s were 1.7 s late, in the flood of ingest, while the recorder itself stalled for 1.4 s.
- The other 40 had short timeouts, and were at most 0.6 s late. Twelve of those are from the round with `overload-with-faults`.

They stand as misses. So do the three refusals. In one of those floods the other caller had 741 answers and 2 refusals, at a median of 340 ms, while the flooder was refused 10,641 times. Two earlier floods had 1 and, at a load of 660, 31.

One more round then had 16 of those cores and no other cluster of ours, at a load of 110 to 210 (seed 968029392; `cut/zone` three times, and `overload-one-caller` twice). Its 38,933 answers were right, and the cuts cost none.
One was late, and the floods again got 3 of the other caller's reads refused. **Every round with such a flood had a refusal, so this is probably the product's.** [Its causes](../searching/fair-callers.md#a-flood-that-slows-every-search) were found later.

### What the machine and the tool did

- For about three minutes the shared physical disk stalled: tasks waited for it 72% of the time, and a node logged an fsync of 561 ms. One cluster refused writes, and in another an erasure from the archive took over 90 s. With their files in memory, the same scenes passed, the latter with the same seed.
- In that stall a delete was given up, and the tool then accused answers of showing its lines. A delete that never succeeded now binds no answer. The round still fails, for giving up.
- Two searches were partial, after 1.6 s, when a zone was cut just after they began. They had sent one hedge between them. Searches already took 300 ms before the cut, so the gateway probably took it for overload.
- A keyed retry from before a change of the settings was refused while one replica answered alone. The guarantees say so, and the tool does not excuse it.

## Two old questions

**Can removing a dataset still hide a rollback?** No. The old script stalls, since two rolled-back replicas now wait for the gateway that saved the lines. An operator can end that wait, which gives another route:

1. Kill n2, and copy the disks of n0 and n1. Save ten lines through g1, and pause it.
2. Roll n0 and n1 back, and start all three. Answers are partial.
3. Run `admin remove-gateway g1`. Answers become complete without the lines, as the fault model says.
4. Empty and rebuild n0, n1, n0, n1 and n2, and remove an empty dataset.
5. Resume g1, or restart it.

Both gateways then answer partial, by either ending. With the old bug planted in `heldFrom`, both answer complete with no lines, so the route reaches the trigger.

**Was a subquery of 946,699 lines partial only for its size?** Yes. We searched 946,000 lines, of 337 MB, on 33 nodes and 14 shared cores, at bf203dfb. Each cell has three runs.

| | seconds with `timeout=60s`: subquery | the same lines, with no subquery | complete at 2 s: subquery | no subquery |
| --- | --- | --- | --- | --- |
| calm | 1.66 to 1.93 | 1.52 to 1.80 | 0 | 0 |
| a gateway's link to a node is cut | 1.62 to 1.90 | 1.57 to 1.61 | 1 | 0 |
| a link between two replicas is cut | 1.38 to 1.63 | 1.53 to 1.64 | 2 | 1 |

The first line came within 75 ms. The same subquery with 1,841 lines took at most 66 ms, even when asked at the moment of a cut.
With a timeout of 2 s, fewer lines came in 1.9 s than with a long one. We did not look for the cause.
