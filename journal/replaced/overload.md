# Deadlines and useful work in overload

**Decision.** Overload was first met with one mechanism for each symptom. [One design for admission](../searching/admission.md) replaced most of them.

## The problem

Under a flood of ingest, searches with 2 s to answer were late by up to 2.4 s, and some were still
partial 10 s after it. On 600 nodes, too many searches gave partial answers and not refusals.

The figures are from `fault run --faults overload-NAME --nodes 4 --scenes 1`, each with a fresh seed, on 14 of 32
cores unless it says otherwise. Most are single runs. Section 7 has the final ones.

Two things showed them: the record, listed second by second, and profiles
and execution traces from inside the members. None needed a change to the fault tool.

## 1. Searches queued in Go's scheduler

In a trace of a flooded gateway, goroutines waited 1,556 s for a processor in 12 s: 130 were runnable on
average. A 20 ms sleep overran by 110 to 470 ms in each second. The accept queue never overflowed.

**What failed first.** Let only about as many requests as cores decode at once: one of a gateway's two
processors (A), both with a yield after each (B), or all but one, with refused bodies drained in turns (C).
With them, a request that had waited a second for memory let newer ones pass ("stale"). These ran two to eight
at once, at a load average of 60 to 210. The starred ones lack the crowd limits of 4f5d9a7.

| confined | change | served, of capacity | 2 s deadlines missed (worst) | shorter ones | not served after |
| --- | --- | --- | --- | --- | --- |
| gateways | none* | 101% | 6 (0.35 s) | 79 | 86 |
| | none* | 85% | 39 (1.1 s) | 68 | 110 |
| | none | 71% | 43 (2.4 s) | 93 | 37 |
| | none | 105% | 10 (0.96 s) | 84 | 25 |
| | A, stale | 119% | 64 (0.55 s) | 21 | 2 |
| | B, stale | 59% | 61 (4.2 s) | 41 | 77 |
| | C, stale | 63% | 149 (3.5 s) | 73 | 4 |
| | C, stale | 60% | 255 (6.2 s) | 79 | 4 |
| | C, stale | 77% | 79 (1.9 s) | 44 | 57 |
| | C, stale, profiled | 78% | 63 (2.8 s) | 39 | 39 |
| | C, stale | 81% | 117 (7.4 s) | 66 | 38 |
| | C | 102% | 69 (7.9 s) | 64 | 27 |
| nodes | none* | 47% | 0 | 0 | 114 |
| | none | 151% | 0 | 13 | 90 |
| | none | 67% | 2 (0.32 s) | 15 | 101 |
| | A, stale | 78% | 0 | 0 | 45 |
| | B, stale, profiled | 60% | 0 | 8 | 83 |
| | C, stale, profiled | 87% | 0 | 17 | 78 |
| | C, stale | 97% | 25 (8.2 s) | 49 | 158 |
| | C, stale | 134% | 0 | 3 | 46 |

That machine may explain much of it. But a count of decoders also leaves reading and handshakes unbounded, and
cannot be right when two processors have half a core between them.

**What we chose (54bd50a).** Work starts a round at a time, and a round begins when the runtime polls the
network, which it does when it has nothing else to run. A pipe tells us when. That is a low priority, with no
count to set. Reading, decompressing, decoding and handshakes all wait for it.

| `ingest-gateways` | 2 s deadlines missed (worst) | shorter ones | sleeps overran by |
| --- | --- | --- | --- |
| before | 11 (1.0 s); 0 | 74; 94 | 110 to 470 ms |
| turns, on 10 cores | 0 | 3, in the first 2 s, as the tool stalled | 16 to 41 ms |
| and 3 below | 0 | 0 | |

Handshakes first waited like any work. Go's client dials for each request that finds no idle connection, so
1,500 clients opened about 3,400 to each gateway. With five times the share (d97650d) it was 1,200.

## 2. Overload outran the third replica

With the nodes confined, writes fell to nothing for 25 s, well past the flood's end. Two confirmations
saved a batch, so a busy third replica missed it. It then fetched the batch from a peer's segment, which
took 40 to 45% of a node's time. Replicas that lag refuse writes, so soon every shard had two that did.

| `ingest-nodes` | served, of capacity | writes stopped | a node's peak |
| --- | --- | --- | --- |
| before, on 7 cores | 45% | 25 s | 824 MiB |
| a window for each node, third copies included, and replies held while tables queue; on 4 cores | 72% | 26 s | 742 MiB |
| and 3 below; on 4 cores | 47% | 28 s | 380 MiB |
| and the node says that it is holding them (b805c13) | 96%, 73% | never | 338, 291 MiB |

At 90723c1, six runs of the ingest and burst scenes broke no rule, and served 81 to 100%.

The middle rows were never committed. There the gateway took a node that held its replies for a stuck one,
went around it, and made the same lag. Waiting for every silent node would let one bad disk stop ingest.
So the node speaks up, and only while its sealing makes progress.

## 3. A flood made other searches dearer, for good

We had blamed the slow recovery on deferred sealing. Sealing took 9% of a node, and the steady searches
80 to 87%, though their rate had not changed. Their lines were now a hundredth of each of hundreds of blocks,
and the cache held about 16. No wait would have cured that.

The cache now keeps *excerpts*: the few batches of a block that a term such as `host:=web-17` can match (c49b417).
In `ingest-gateways`, partial answers went from up to half to none, and a node's peak from 556 to 253 MiB.

This helps only a query with such a term, on a field that has one value in a batch.

## 4. Seats limited nothing

A search gave up its seat after 100 ms if a third of its shards or fewer were left, taking them for stuck. In
overload that describes most searches. But every search asks every shard, so while searches still complete,
none is stuck. Now they keep their seats in that case (9d4ef13).

With 150 nodes, 2.7M lines and `load run --searches 600` for 15 s, in requests a second (a job makes two):

| the limit | before: complete, partial | 9d4ef13 | 46d1796 |
| --- | --- | --- | --- |
| the nodes, on 4 cores | 137, 509 | 497, 0 | 392, 0 |
| 45 of the nodes, on 1 core | 82, 611 | 277, 0 | 261, 0 |
| 200 Mbit/s between members, at 300 jobs/s | 123, 0 | 129, 0 | 121, 0 |
| the gateway, on 1 core | 747, 0 | 640, 0 | 516, 0 |

## 5. A gateway ran too many searches at once

This one was only partly mended until section 7. Each run of `search-gateways` is listed, here or in the next section.

| change | served, of capacity | 2 s deadlines missed (worst) | shorter ones (worst) |
| --- | --- | --- | --- |
| before, on 7 cores | 75% | 0 | 4 (129 ms) |
| searches start in turns, a pushy caller's refusals wait, and handshakes are slow | 46%, 45% | 0; 2 (778 ms) | 2 (209 ms); 2 (235 ms) |
| handshakes first, without the turns | 64%, 70% | 9 (617 ms); 0 | 6 (252 ms); 2 (179 ms) |
| handshakes first, with them (9d4ef13) | 58%, 54%, 73% | 0 | 0; 1 (116 ms); 2 (119 ms) |
| the same, traced | 94% | 0 | 1 (133 ms) |
| seats shrink when searches wake late, without turns (26623ef) | 52% | 9 (530 ms) | 0 |
| both (46d1796) | 58%, 82% | 0 | 2 (130 ms); 0 |

Turns alone left 60 goroutines runnable, since a search is cheap to start and costs most when its replies come.
With fewer seats too, the median search in the flood took 12 to 28 ms, not 120. We did not try the held
refusals alone. They cut refusals from 2,100 a second to 900, and leave a 2 s deadline less slack.

On 150 shards the fewer seats cost a gateway on one core a fifth or more: 516 and 509 requests a second, against 747 and 647
before any of this. Searches that run together share packets. So the rule now holds only under 32 shards, which gave 586.

## 6. Useful work and the collector

At 46d1796, on 14 cores of a busy machine, unchanged code gave anything from 50 to 152% of capacity:

| confined | ingest | burst | search |
| --- | --- | --- | --- |
| gateways | 124, 89, 70% | 128, 67, 61% | 87, 50, 77%; 225 ms late in one (seed 648707390) |
| nodes | 69, 127, 94% | 111, 86, 65% | 90, 152, 83% |

**The measure is fair, but noisy.** Capacity and flood use the same job on the same core, for 20 s each, and capacity follows
a warm-up. We guessed that the busier tool took the core from the confined members. So 20d505f reports their share of it:
97 to 100% before the flood, and 94 to 100% in it. We left the measure as it was. Counting each record in steps of 2 s showed the noise:

- A core's speed drifts. With the same 32 clients and 99% of the core, one run fell from 2,980 searches a second to
  1,610, and nothing in it had changed. We suspect the host's other work, which we could not see.
- A `search-nodes` request reads the last 10 s of bulk lines, which is 40 ± 6 batches. Its cost wanders accordingly.
- Confined nodes take ingest in surges: from 55 to 180 requests a second within one measurement.
- `burst` takes the better of two 4 s rates as capacity, which counts against the flood.

**The collector was a wrong guess.** In a trace of `search-gateways` it marked for 80 to 125 ms of every 600, and two thirds of
the garbage was the shards' frames. It took 2% of a gateway before the flood, and 8 to 12% in it, much of that to scan the waiting
connections' stacks. A larger fixed headroom would take gateways past 512 MB in a flood of ingest. So 93c6cc7 let only a small heap
grow, to 256 MiB, and only with 1,000 goroutines. The collector fell to 5%, but page faults in the flood's first 10 s doubled.

These ran on 8 cores each. The quiet machine ran four at once and nothing else, though its host was often short of processors.
In brackets is the worst lateness of a run that broke `deadline`, always with a deadline of 500 ms or less.

| scene, machine | 5f52cd5 | with the larger heap (20d505f) |
| --- | --- | --- |
| `search-gateways`, quiet, side by side | 66, 65, 81, 72, 82 (117 ms), 89% (316 ms) | 60 (130 ms), 70, 74, 77, 90, 80% (101 ms) |
| the same: mean searches a second, peak | 1,293; 204 MiB | 1,300; 285 MiB |
| `search-gateways`, busy, seed 648707390 | 102% | 79% (177 ms) |
| `search-gateways`, busy | 80%; profiled, 82 and 71% | 96%; profiled, 62% |
| `ingest-gateways`, busy, profiled | 88% | 91% |
| `search-gateways`, quiet | | 66, 83, 75% |
| `ingest-gateways`, quiet | | 78 (354 ms), 92, 72% |
| `search-nodes`, quiet | | 115, 116, 102% |
| `ingest-nodes`, quiet | | 93, 126, 87% |

In the run that was 101 ms late, four deadlines of 2 s were passed too, by up to 41 ms.

It gained nothing that a client could see, so 477f4ab removes it. Two small savings stay: choosing from a long queue
fell from about 3% of the gateway to 1.5%, and a held page starts with room for its lines.

**Where the loss goes.** At 477f4ab, 2 runs of 18 broke `deadline`, by 153 and 159 ms. With the gateways confined:

| scene | the whole 20 s | the first 2 s | the last 16 s | seed that broke `deadline` |
| --- | --- | --- | --- | --- |
| `search-gateways` | 78, 90, 87% | 28, 50, 49% | 87, 95, 92% | 281618999 |
| `ingest-gateways` | 92, 97, 87% | 36, 59, 43% | 104, 102, 95% | |
| `burst-gateways` | 71, 84, 82% | 33, 51, 44% | 80, 87, 87% | 654947663 |

About half of the loss or more is at the start, when each gateway takes on about 1,000 connections: handshakes were 4 to 7% of
its first 10 s, and their buffers and stacks are fresh memory. After that, a flood of searches costs the collector's
share and about 900 refusals a second.

## 7. Short deadlines on a flooded gateway

Too few requests have short deadlines to compare changes by. So a temporary hook asked the kernel, for every search, how long it had
lain in its socket (`TCP_INFO`). Over 100 ms of that would make a 3 ms deadline a breach. A flight recorder kept a trace of each long wait.
Runs had 7 cores each, four at once, on a host whose speed varied by half.

**Part of it was the tool.** In floods of ingest the recorder saw replies up to 883 ms late. In one run it saw 804 ms where the hook's worst
was 29. Markers sent through the tool's own switch waited there for up to 435 ms, behind 1,500 uploads.
We tried excusing that measured wait. Three runs of six still had late replies, held inside the recorder, and an excuse makes a weaker test. So the tool is unchanged,
and these scenes get 14 cores.

**The rest had three causes:**

- *New connections.* A round let through ten handshakes, and accepts were not paced at all: 160 goroutines were runnable. Now both take turns
  at their real cost, and other work gives way to handshakes (108b9c6). Giving way by 4 or by 16 made no difference that we could measure.
- *Garbage.* Frames were 73% of it. Reusing their buffers (5398431) took a flooded gateway from about 24 collections to 7, and made none shorter.
- *The collection itself.* Section 6 was right that a larger heap is no cure, and wrong to acquit the collector. Each goroutine that allocates
  during one must first mark 64 KB, which is twenty stacks and about a millisecond. So every queue crawls until the marking is done.

| `search-gateways`, all with the two above | the longest that a search lay unread in each run, ms |
| --- | --- |
| nothing more | 76, 80, 76, 176, 116, 256 |
| collect 48 MB early, so that less help is needed (dce0bb0) | 76, 164, 84, 144, 128, 68 |
| a *lull*: give no turns, let work drain, then collect; for 200 ms at most | 56, 44, 176, 116, 48, 84, 116, 72 |
| the same, for 400 ms (6f2681c) | 80, 44, 112, 132, 52, 132 |
| no lull, and a ballast that counts as marking | 92, 200, 56 |
| the same, in a global variable, which is scanned first | 452, 216, 52 |
| a lull and that global | 56, 56, 56 |
| **a lull and that ballast** (d25c545) | 44, 60, 44 |

Starting early did nothing, because the piece of help is fixed, however little is owed. In a lull the work in hand is gone, but arrivals still
help, at 1,000 a second. The ballast lets them off cheaply. The global would have cost every node 35 MB. Both tricks lean on
how Go 1.26 collects. If that changes they cost little, and this scene will show it.

**Useful work** did not move with any of that: 71 to 82%. It was the refusals. Newest-first served fresh requests and refused 900 stale ones a second,
whose clients asked again at once. Three rounds, side by side:

| a pushy caller's searches | served, of capacity | refused | median wait |
| --- | --- | --- | --- |
| newest first | 76, 78, 66% | 18,600 | 25 to 37 ms |
| and refusals at varied times | 83, 72, 66% | 18,900 | 24 to 36 ms |
| and 48 seats, not 16 | 85, 94, 72%; two runs broke `deadline` | 17,800 | 55 to 88 ms |
| **oldest first, waiting up to half the timeout** (9af2e31) | 93, 113, 75% | 800 to 2,600 | 500 to 970 ms |

The flooding caller pays in waiting, and other callers still go first. In a flood of ingest, a large upload now takes its buffer only when its turn comes,
which cut a gateway's peak from 380 to 250 MiB.

Old and new, alternately, on a machine that ran nothing else, with 16 cores each. In brackets is the worst overrun of a deadline. In the third round the virtual
processors waited 852 s for the host's with the old code, and 108 s with the new, against 1 to 7 s. So that round compares nothing.

| | a0e6385 | ab7d7f5 | third round: a0e6385 | ab7d7f5 |
| --- | --- | --- | --- | --- |
| `search-gateways` | 81, 85, 83, 86% (73 ms) | 97, 98, 92, 91% (89 ms) | 26, 129% (555 ms) | 67, 95% (17 ms) |
| `ingest-gateways` | 81, 88% (63 ms) | 94, 88% (47 ms) | 50% (445 ms) | 66% (33 ms) |
| `burst-gateways` | 87, 88% (32 ms) | 93, 92% (44 ms) | 84% (198 ms) | 86% (24 ms) |

On that quiet machine the old code broke no deadline either, so it shows the gain in work and not the gain in lateness. At d25c545, on 14 cores of the busier one, no rule was broken:

| confined | ingest | burst | search |
| --- | --- | --- | --- |
| gateways | 83, 102, 103, 107% | 86, 84, 92, 123% | 80, 92, 87, 89, 78, 104, 98, 94% |
| nodes | 97, 94, 106, 129% | 104, 92, 82, 71% | 173, 84, 76, 134% |

Reuse had one cost: idle buffers raised a gateway's peak beside 20 floods on 600 shards from 404 to about 460 MB. Smaller write buffers won that back (ab7d7f5).
Three alternating runs of a0e6385 and c56e6f6, on 600 nodes on a quiet machine, show no change in latency, and one cost that is left:

| | a0e6385 | c56e6f6 |
| --- | --- | --- |
| a job's p99, ms | 76, 61, 65 | 62, 76, 61 |
| beside 20 floods: p99, ms; gateway, MB | 128, 84, 100; 537, 406, 408 | 97, 113, 139; 410, 412, 403 |
| then one export of 50M lines: thousands a second; gateway, MB | 756, 776, 746; 453, 320, 324 | 751, 777, 777; **435, 427, 436** |

An earlier set of three, with d25c545, had the p99 beside floods the other way: 136, 140, 182 ms before, and 81, 114, 82 after. Each rests on about four jobs.

## All runs of that design

These are of the storage engine of format version 1, and of the design before [one queue](../searching/admission.md).

Overload broke no rule in 40 runs of `--faults overload-NAME --nodes 4 --scenes 1`, with 1,500 clients that ignore `Retry-After`.
28 were at d25c545 and 12 at ab7d7f5. Each had 14 or 16 cores of a 32-core AMD EPYC virtual machine, which ran two at once.
Every request was served from 5 s after the flood.

| `NAME` | runs | served, of capacity: median and range | peak gateway, node | a deadline of 3 to 500 ms, passed by at most |
| --- | --- | --- | --- | --- |
| `ingest-gateways` | 7 | 94%, 66 to 107 | 254, 217 MiB | 47 ms |
| `ingest-nodes` | 4 | 102%, 94 to 129 | 506, 296 MiB | 7 ms |
| `burst-gateways` | 7 | 92%, 84 to 123 | 293, 217 MiB | 49 ms |
| `burst-nodes` | 4 | **87%**, 71 to 104 | 506, 286 MiB | 22 ms |
| `search-gateways` | 14 | 92%, 67 to 104 | 231, 147 MiB | 89 ms |
| `search-nodes` | 4 | 109%, 76 to 173 | 130, 135 MiB | 1 ms |

The goal is 90% of capacity. The median meets it in each scene but `burst-nodes`, whose capacity is the rate while buffers
fill, which cannot last. One run says little, and 15 of the 40 were under 90%: capacity is measured just before the
flood, and the rate of the same work drifts by a fifth or more within a run. A gateway loses most in a flood's first
2 s, while it takes on the new connections.

Two more runs of each scene, at a099c85 and 3fc0591, broke no rule. In the table's order they served **81 and 84%**, 114 and 106%, 90 and 88%,
90 and 87%, 81 and 91%, and 122 and 98% of capacity. So where gateways are the limit, the goal is not reliably met.

## What is left

- **The margin is thin.** One overrun was 89 ms, of the 100 allowed.
- **Clients dial too much.** 1,500 of them open 2,000 to 2,700 connections, whose handshakes are 4 to 8% of the flood.
- **Partial answers**: two `search-nodes` runs of seven had about 3% of their requests neither complete nor refused. The last three had none, and the cause is not known.
- **A live tail** extracts every batch of a flood, whether or not it can match. That was 14% of a confined node.
