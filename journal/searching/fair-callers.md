# Nodes measure callers, and light ones go first

**Decision.** Each request names its caller by a hash. A node measures every caller's work, runs light callers first, and reports their backlog apart. A gateway admits a light caller's search by that backlog, and everybody else's by the whole one.
Beside a flood, another caller's jobs are now complete. **Their p99 is within three times the calm one in the model, but was not shown to be on real processes.**

## The problem

One token with 200 heavy queries in flight got 4 to 40% of another's jobs refused. The gateway's queue was already fair by cost, so that was not the fault. Four other things were.

- The gate was the same for everybody, and a flood keeps it shut. A caller got half as much room again only while it had nothing running.
- Admitted jobs then waited behind the flood on the nodes, which did not know whose a request was.
- A flood's slow searches shrank the window to two searches, for everybody. A third of the refusals were for the window.
- Costs were learned by kind of query. So a flood made another caller's cheap searches of that kind seem costly.

## The options

| option | why not, or why |
| --- | --- |
| Keep the nodes' queue at 10 ms while one caller dominates | Only reasoned about. A fleet's round trips and uneven machines need more to stay busy, and one token is often the only caller |
| Each gateway judges by its own counts | Only reasoned about. A flood through 32 gateways looks light at each, and a caller who is alone on a gateway looks heavy |
| A higher limit on the one backlog, for light callers | Only reasoned about. A costly flood overshoots any limit as it starts, and jobs would still queue on the nodes |
| **Nodes judge, and report two backlogs** | Every node sees every search of its shards, whatever the gateway. It adds about 10 bytes to a request |

A caller is heavy while its demand is over half of the typical one, where each caller counts by its own demand. Demand is its work in the last half second, plus twice what it has waiting.
That needs no figure for capacity, and holds for one flooding token or fifty.

## The model

`TestALightCallerHardlyNoticesAFlood` has the real gateways' admission, scatter and nodes' queues, on a fake clock. The light caller asks 40 jobs a second. The flood keeps 200 searches in flight for 20 s, and retries at once.
Cells have the light caller's p99 in ms, and its refusals among about 765 jobs. Its calm p99 is 42 ms on three nodes, and 67 on thirty.

| the flood | with the gateway's part alone | with all |
| --- | --- | --- |
| one token; searches of 4 ms | 249 to 519; up to 74, over these four scenes | about 52; 0, in each of the four |
| one token; searches of 100 ms | | |
| one token, on another gateway | | |
| ten tokens | | |
| one token, nine gateways and 30 nodes | 677; 412 | 78; 0 |
| ten tokens, nine gateways and 30 nodes | 1,030; 687 | 179; 0 |

The last scene is the hard one. Over eight seeds its p99 was 74 to 246 ms, and three seeds had 2 to 4 refusals. In the seed that was traced, nearly all the slow jobs came in the flood's first third of a second, when ninety pairs of token and gateway are all still unknown.

## What went wrong

| step | what the model showed |
| --- | --- |
| Work that a gateway had admitted as light counted in the light backlog, even if the node found it heavy | It drains last, so it shut the light gate for 1.5 s at a flood's start. Now it does not count, and a caller that has not proved light is also limited by the whole backlog |
| Any refusal renewed a heavy mark | One false mark shut the light caller out for good: 410 refusals. Now only a caller whose refused work is a tenth of a processor is marked so |
| A caller was heavy only if half of the shards said so, on nodes that were half busy | With one slow group, the only caller passed for light, and that group's queue stood at 800 ms. Now one node with a queue is enough |
| A caller could be heavy from 4 ms of work | In a rush of 2,000 engineers, one search made its owner heavy, and the p99 was 1.6 s against 0.84. From 64 ms it was 0.97. From 32 ms, the hard scene had 4 to 14 refusals in every seed |
| With that floor, ten tokens were all light on the nodes | The p99 was 174 ms. A gateway knows whom it has been refusing, so nodes now also run last whatever was not admitted as light |
| One cheap answer proved a caller light | Flooding tokens proved themselves in their first milliseconds, and the light caller waited 300 ms. Proof now needs eight or fewer searches open |

## Real processes

Three nodes of two cores had 3.6M container lines a shard, live ingest and 1% of stalls. `tools/load` asked 25 jobs a second for 12 s, about 290 in all, so a p99 is its third slowest job.
The flood came from other loopback addresses, with no credentials. It kept 200 searches in flight and retried at once. Its heavy ones were expressions, substrings, and statistics of 80,000 groups, of about 250 ms a shard.
The Xeon's host took 10 to 45% of the time, and each cell is one run. Cells have the share of jobs that were complete, and the p50 and p99 in ms.

| build, and the gateway's cores | calm | one heavy flood | one cheap flood | ten heavy floods |
| --- | --- | --- | --- | --- |
| 0.4.0; two gateways share four with the tools | 100%, 8, 47 | 74%, 192 | 78%, 136 | 77%, 225 |
| the first form, likewise | 100%, 8, 44 | 100%, 46, 528 | 100%, 21, 119 | 100%, 108, 595 |
| later, one gateway on two cores | 100%, 6, 21 | 90%, 372; 82%, 469 | 100%, 11, 83 | 74%, 422 |
| and long sums take turns | 100%, 11, 60 | 100%, 52, 345 | not run | **86%,** 127 |

- **With the nodes shared, the gateway was next.** In the third row a job spent 4 ms in a node's queue, and 300 waiting for the gateway's processors, of which the flood's statistics had two thirds.
  So a search that is not light now waits at the gateway's pacer every few milliseconds of a long sum or list, and is charged the time that it took.
- **Ten heavy floods still got jobs refused.** In that run a job's work took about 10 ms, so the light caller needed an eighth of each node, which is more than an eleventh. That may be the cause, but it was not traced.
- **Up to half of the flood's own admitted searches were partial,** against up to 38% in 0.4.0. The likely cause is that admission does not know what a sum will cost the gateway.

## A flood that slows every search

The fault scene `overload-one-caller` [got a few of the other caller's reads refused](../testing/promise-check.md#late-and-refused-reads). With 36 nodes on six cores it was about 700 in three floods, and we logged the gateway's state at each.
**Nearly all were for the window.** That flood's queue was the kernel's, so nodes reported almost none, and every search took 250 ms or more. There were four causes.

| cause | now |
| --- | --- |
| A light caller could have eight searches running. At 30 a second and 300 ms each, it passed that without asking for more. It then shared the window with the flood, its own refusals marked it heavy, and its queue kept it from proving itself again | A gateway measures what each payer *asks for*, which a flood does not change. One with under half of the typical demand is *minor*, and may have 32 running |
| The flood's slowness shrank the light window too, and that window counted only while a heavy search was running | Minor payers always have room for 32 between them |
| One stalled step made one node call the caller heavy. That lasts 62 ms, but cut its patience to 25 | A payer that is minor or proven keeps its patience |
| Refusals of flooding tokens that had yet to be judged cut the patience of proven ones | The two are counted apart |

The gateway's own count only ever widens the room of a payer that nodes have found light, so the objection to it above does not apply.
Shrinking the light window only while no heavy search ran was tried first. One stall of the machine still left it at three searches for seconds.

| the other caller's refusals | before | after |
| --- | --- | --- |
| the model's hard scene, in ten seeds | 14 | 0 |
| 36 nodes on six cores, in three floods | about 700 | 10 |
| 18 nodes on six cores, in two floods: reads that were not complete | 184 | 0 |

Those ten came in 3 s in which no search of the flood was running, and 32 light ones each took over a second. That run also had partial and late answers, so six cores may be too few for the scene.
With 18 nodes, 10 replies still missed their deadlines, against 14. The same scene with 36 nodes has not been run on more cores.

## Limits

- The gateway divides the heavy callers' time by the expected cost, which is each caller's own mean for that kind of query. A caller that mixes very cheap and very dear queries of one kind pays the right total, but late.
- A gateway measures its own time only in long sums and lists, and a sort of their rows takes no turns. Admission counts every search as 4 ms at the least.
- Among heavy callers, shares are even on each gateway. One that uses more gateways gets more.
- Callers who share a token share its verdict.
