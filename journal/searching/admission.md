# One design for admission

**Decision.** Searches are admitted by a state machine with one window of open shard requests. Everything that waits at a
gateway waits in one kind of queue, which shares by cost. Of the earlier patches, those that showed no gain are gone.
[Overload](../../docs/overload.md) describes the result, and [the earlier entry](../replaced/overload.md) how the patches came about.

## The problems

- Nine patches answered one cause, and seven could be switched off with no test failing.
- Seats counted searches. One that waited for 3 shards of 600 had to be told from one that waited for all, by a switch on seven timers.
- Turns went by request, so a quiet sender waited for one request from each of 4,000 backlogs.
- On 600 machines, 429 of 12,447 replies were over 250 ms late, though the gateways logged none over 2 s. Gateways took 1.2 GB.

## Removals

Each row is `fault run --faults overload-search-gateways --nodes 4 --scenes 1`, on 4 cores, two at a time, at a load average of
30 to 120 on 32 cores. The scene wants 14 quiet cores, so only large effects count. Served is a share of a capacity that was
measured just before, and can exceed 100%. Missed is how often a deadline of 3 to 500 ms was passed by over 100 ms.

| design | without | served | missed (worst) | verdict |
| --- | --- | --- | --- | --- |
| old | nothing | 118, 89% | 0, 0 | |
| old | the starved-seat rule | 119% | 0 | deleted |
| old | the rules for a pushy caller | **47%** | 0 | the longer wait stays |
| old | all turns | 95% | **3 (485 ms)** | they stay |
| old | turns for accepts and handshakes | 109% | 0 | see below |
| old | the allowance for lag | 90% | 1 (189 ms) | it stays, on thin evidence |
| old | lulls and slabs | 123% | 1 (115 ms) | see below |
| new, first form (4020726) | nothing | 110% | 0 | |
| new, with lulls and slabs | nothing | 121, 108, 88% | 1 (114 ms), 0, 1 (125 ms) | |
| the same | lulls and slabs | 90, 113, 67% | 0, 1 (168 ms), 0 | deleted |
| the same | the longer wait | **80%**, and 28,655 refusals against about 3,000 | 1 (139 ms) | it stays |
| the same | pacing of accepts and handshakes | 110% | 0 | |
| new, without lulls and slabs | nothing | 101, 96% | 0, 0 | |
| the same | pacing of accepts and handshakes | 88, 111% | 2 (257 ms), 1 (111 ms) | it stays, on thin evidence |

**The last form has had no clean run.** It served 80, 65, 76 and 65%, and missed 1, 2, 3 and 13 deadlines, while the gateways got 44 to 92% of their core.
Beside the last of those, at a load average of 223, the form that had served 101 and 96% served 38% and missed 15. So we blame the machine.
The scenes need a run on a quiet one.

Lulls had once cut the longest wait in a socket from 56 to 200 ms to about 50, on a quieter machine. They also stopped all
work for up to 0.4 s, and the goroutines of links to 600 nodes would count as a crowd. Here they made no difference to deadlines.

Newest-first service, held refusals, partners and waves went with the rewrite, and were not removed one at a time. The new rows are
as good as the old. A page now makes one request, so it has no partner. Through relays it takes 20 packets, so a wave has little to save.

`overload-ingest-gateways` on 8 busy cores served 79% with the old design and 93% with the last, once each. Both missed short deadlines, 2 and 3 of them,
while the tool itself stalled for up to 171 and 455 ms. The first form, on 4 cores, served 61% and broke `deadline` 47 times, with stalls of 1.1 s.

With `overload-ingest-nodes`, on a core that others also used, capacity ranged from 8 to 41 requests a second, so shares mean little.
Without held replies, 151 requests were not served after the flood, against none. Without the probe gate, 116% was served and a node passed
1 GiB, against 39% and no broken rule. That decides nothing, and both stay. The new design served 101% with 37 searches refused afterwards,
when its window regrew slowly, and 105% with no broken rule once that was mended.

## What the window got wrong at first

The model in `internal/read/admit` or a scene showed each of these, except the first, which was reasoned about and then added to the model.

- **Any slow search shrank it.** A fifth of searches over long ranges would have kept it at 4. Now most must be slow.
- **After a halving, nothing started until it drained.** Another caller was refused at 1.2 times the capacity. Hence the overdraft.
- **It shrank only when full.** In `overload-search-nodes`, searches cost about 170 ms, and 9 a second never filled it. Of 360, 262 were partial.
  Now it also shrinks when searches take a second. A later run, with cheaper searches, served 90% and had 63 partial of 1,533.

Its first 32 searches are still admitted blind. If each costs 250 ms, most of those are partial, and the model serves 70%.

## Quiet senders

`BenchmarkQuietSenders`: 3 nodes, a gateway and 4,050 senders, all on 4 busy cores. One run each, in ms.

| | own addresses: p50, p99 | one address: p50, p99 | backlog, lines/s |
| --- | --- | --- | --- |
| turns by request | 18,780, 24,453 | 18,611, 23,824 | 199,000 |
| fair by cost (4020726) | 173, 1,016 | 272, 1,411 | 271,000 |
| and small batches pass windows and held replies | 63, 366 | 56, 385 | 253,000 |
| the last form, on 8 cores | 33, 92 | 34, 121 | 665,000 |

Plain self-clocked fair queueing would not do: 4,000 equal requests get one tag, and a newcomer's comes after it. So a quiet
flow starts a fixed allowance behind. That was reasoned about, and a test now holds it.

## Deadlines and memory

A request's time now counts from the kernel's receipt of it, and allows for the kernel's estimate of the round trip. We suspect that the
fleet's late replies lay in sockets and queues of packets, where the gateway's own clock saw nothing. That has not been confirmed on a fleet.

A fixed memory limit would collect without end if live data outgrew it, so the budget moves up to stay a quarter above that.
We did not find what was live in the fleet's gateways. The ballast is gone too: a node's had grown to 512 MB, which counts against `ulimit -d`.
The same headroom now comes from setting the percentage after each collection.

Removing it did not stop nodes from dying in `TestNoisyCallerStarvesNobody`, under a cap of 1.5 GiB. The cause was several merges at once,
on a machine with many cores. With one at a time the test passes, and a node peaks at 695 MiB. What that costs a large node is not measured.

## The rules in detail

[Callers](fair-callers.md) and [rushes](rushes.md) have since changed the rules on overdrafts, field lists, a shard's backlog and merges.

### One queue

Wherever work waits at a gateway, it waits in the same kind of queue, which shares by cost and not by request.
A share belongs to a *flow*: one [caller](../../docs/limits.md#noisy-callers)'s small requests, or its bulk ones. The queue adds up what each flow has been served, and
the next to go is the request that would leave its flow with the lowest total. A flow that has been quiet has a little credit,
so its request passes those that are waiting, even if they come through the same proxy.

### A search

1. Its time counts from when the machine received it, even if it then lay unread.
2. The gateway expects it to cost what the last 32 of its *kind* did: the same endpoint, operators and number of stages, over a range of about the same length.
3. It waits for time on the nodes, for memory, and for room in the *window*.
4. It waits for a processor. If its client has gone or its time is up, it ends here, and has cost no packet.

**Time on the nodes.** A shard's *backlog* is the work that waits on its least busy replica that answers. A search starts while the longest
of those is under its limit. So the slowest group of replicas sets the capacity, a lost zone lowers it at once, and no rate is configured.

| expected work on a shard | the backlog that counts | limit |
| --- | --- | --- |
| up to 16 ms | each search's first 64 ms | 120 ms |
| up to 64 ms | that, and each one's first 256 ms | 80 ms, and 250 ms |
| more | those, and each one's first second | those, and 300 ms, or about a third of a long `timeout` |

So costly searches are refused before cheap ones. A caller with nothing running gets half as much again, and does not wait for a script.
A shard that nobody answers for sets no limit. Nor do up to a twentieth of the shards whose replicas all take about eight times as long as the mean node. Answers list those as missing.

| load | what happens |
| --- | --- |
| below capacity | searches wait out a passing queue, for up to a quarter of their `timeout`. From about 85% of capacity, a few wait too long |
| just past it | once a queue has stood for 0.75 s, searches wait for an eighth of their `timeout` at most. [Overviews](../../docs/search.md#overview) leave out their field lists, which makes room for about a tenth more of them. The rest are refused |
| once over 15% of the last 2 s were refused | no saving would make room for most, so those admitted are whole. After the first second, the excess is refused within an eightieth of its `timeout`: 25 ms |

Past 1,000 refusals a second for each core, a gateway holds each for up to a second, since clients that ask again at once would take its processors.

**The window** bounds the shard requests that await a reply, which guards the gateway and the network. A search counts as one request
for each shard, and as fewer once only 12 shards have yet to answer. The window starts at 32 searches' worth. While full, it grows to 128,
or to 32,768 requests if that is less. It shrinks, to 2 at the least, when most searches take over 250 ms and it is full, or when they take over 1 s.
A search stops counting after 0.5 s, or after 2 s while most searches are slow. A caller with nothing
running may fill the window twice over. `internal/read/admit` has worked examples.

Streams with a `timeout` of 8 s or more take turns to begin: two at a time on 600 shards, and more on fewer. None waits for over 5 s, or is refused for want of a turn.

### A node

A node runs [cheap searches first](../../docs/storage.md), and those of equal cost in the order that they came. A search that has waited for a sixth
of its time is *late*. It then takes most turns from searches like it, and a quarter at most from cheaper kinds, so it ends too.
While a queue stands, one turn in four goes to the cheap search that came first.
A search with 10 s or more left is judged by its work on all of the node's shards together.
Streams, and searches that have had a second of work, get what is left. While searches wait, a seal or a merge gets about one turn in four.

Each reply carries the node's backlog, for all gateways together, so they need not talk to each other. If several take the same room, the node turns down a new search
that would wait for over about a fifth of its time. With no better replica, that search is refused as busy.

From a backlog of 8 ms, new cheap requests wait for half of it, or 12 ms at most, and then share their barriers. Near capacity that spares 30% of a node's packets.

**A slow machine** gives work to its group. A shard's searches go to one replica, whose caches stay warm. While that node's backlog stays longer than another replica's,
the other takes a share, which grows with the ratio of the two. An evenly busy group moves little, and hedges later, since a hedge would only queue again.

### A write

A request waits for memory, then for a processor, and then each batch for the windows of its shard's nodes.
A node fills those windows, and so slows the senders, by holding its replies:

- while it is behind with sealing
- for up to 1.5 s, while it is over 70% busy and has been searched in the last second. 10,000 lines a second for each core are never held for that

Small batches, of up to 8 KiB and 256 lines, are exempt: each window lets 128 KiB of them pass, and each node answers 2,000 of their lines a second at once.

### The mechanisms

| mechanism | what it protects | what it goes by |
| --- | --- | --- |
| the search window | the network and the gateway | how long searches run |
| the nodes' backlogs | the nodes' processors | an estimate in each reply, and what each kind of search has cost |
| quick refusals, and lists left out | engineers' time | the share of searches that were refused lately |
| headroom for searches | the nodes' processors | the processor time that a node has used |
| 400 redials a second, for each kind of link | a gateway's network | failed attempts to connect |
| twice the patience for a flow with 256 waiting, unless the nodes are the limit | the time that would go on refusals | the length of the flow's queue |
| the fair queue | memory, processors and write windows | the bytes or time that each flow has been served |
| the exemption of small batches | quiet senders' latency | a batch's size |
| pacing of decoding and searches | a gateway's processors | when Go polls the network |
| pacing of accepts and handshakes | a gateway's processors | when Go polls the network |
| an earlier summary | the deadline | how late the gateway wakes up |
| time counted from the socket | the deadline | the kernel's receive time, and the round trip |
| a shared rate for streams | processors and links | how long other searches have been waiting |
| write windows, and held replies | the nodes' sealing | unanswered bytes, and tables that wait to be sealed |
| one probe at a time to a busy replica | the nodes' processors | the replica's refusals |
| the memory budget | a gateway's memory | live data |
| the connection limit | descriptors, and memory for half-sent requests | each address's connections |

A gateway's memory budget is its two pools, `--ingest-memory-mib` and `--search-memory-mib`, plus 256 MiB, which is 0.9 GB by default. The collector keeps to it
while live data is under four fifths of that, and otherwise to a quarter above live data.

## Each limit, tried

Each limit was tried on a gateway and three nodes, every one held to 1.5 GiB by
`RLIMIT_DATA`, and none died. A trial sends 32 requests at once unless it says
otherwise. The time is until the last reply. The peaks are resident memory, and
include what earlier trials left.

| what | limit | past it | trial | time | gateway | node |
| --- | --- | --- | --- | --- | --- | --- |
| query length | 32 KiB | 400 | 33 KiB | 13 ms | 156 MiB | 66 MiB |
| terms in a query | 1,024 | 400 | 1,025 | 78 ms | 166 MiB | 66 MiB |
| query depth | 64 | 400 | 16,000 | 58 ms | 218 MiB | 175 MiB |
| expression cost | 2,000 steps | 400 | 2 million | 79 ms | 218 MiB | 175 MiB |
| `timeout` | 1 h | 400 | 2 h | 9 ms | 218 MiB | 175 MiB |
| a body that is not logs | 1 MiB | 400 | 2 MiB | 157 ms | 217 MiB | 175 MiB |
| request line and headers | 128 KiB | 431 | 140 KiB | 0.5 s | 213 MiB | 175 MiB |
| steps with a match, in a count | 200,000 | 400 | 210,000 | 11 s | 303 MiB | 222 MiB |
| values of `by` | 10,000 | the largest are returned, marked | 210,000 | 18 s | 234 MiB | 249 MiB |
| nesting in a line | 32 | kept as text | 150,000 | 0.1 s | 205 MiB | 271 MiB |
| fields in a line | 1,000 | kept as text | 50,000 | 0.4 s | 254 MiB | 271 MiB |
| a line | 1 MiB | saved as marked parts | 4 of 20 MiB | 0.3 s | 434 MiB | 354 MiB |
| an ingest request | 64 MiB | 413 | 1 KiB more | 3 ms | 254 MiB | 271 MiB |
| | | | 4 of exactly 64 MiB, all saved | 1.3 s | 450 MiB | 459 MiB |
| a `_bulk` request | 128 MiB | 413 | 1 KiB more | 4 ms | 254 MiB | 271 MiB |
| a request, decompressed | the same | 413 | gzip of 4 GiB | 1.8 s | 477 MiB | 271 MiB |
| | | | zstd of 4 GiB | 1.3 s | 532 MiB | 271 MiB |
| connections to a gateway | 16,384 | 503, or [another is closed](../../docs/limits.md#a-crowded-port) | one more | 18 s to open all | 357 MiB | 44 MiB |
| half-sent requests, together | 64 MiB | the oldest is closed | 4,000 headers of 120 KiB | 3.3 s | 442 MiB | 41 MiB |
| | | | 2,000 forms of 1 MiB | 8.2 s | 441 MiB | 44 MiB |
| time for the headers | 10 s | it closes | 200 that stall | 10 s | 210 MiB | 34 MiB |
| time for a body that is not logs | 10 s | 400 | 200 more | 10.5 s | | |
| pace of an upload | 16 KiB/s, 20 s behind at most | 503 | 200 more | 22 s | | |

While one caller did the following, another sent 20 requests. None was refused.

| the noisy caller keeps up 256 | the quiet one | median | worst | gateway |
| --- | --- | --- | --- | --- |
| (no noise) | searches | 4 ms | 11 ms | 82 MiB |
| exports of everything | searches | 7 ms | 76 ms | 197 MiB |
| counts with an expression | searches | 33 ms | 62 ms | 310 MiB |
| exports that it never reads | searches | 6 ms | 22 ms | 331 MiB |
| (no noise) | sends a line | 3 ms | 6 ms | 82 MiB |
| requests of 1 MiB, at full speed | sends a line | 84 ms | 227 ms | 390 MiB |
| uploads of 4 MiB, at 40 KiB/s | sends 4 MiB | 61 ms | 122 ms | 356 MiB |
| chunked uploads, at 20 KiB/s | sends 512 KiB, gzipped | 14 ms | 26 ms | 357 MiB |

These figures are from commit 4ed6b19 or shortly before.

One run, with default settings, on 6 cores of a 32-core AMD EPYC that other work kept
at a load average of 75 to 80. The counts covered 210,000 lines, and the noisy searches 32 MiB of lines.
The tests below repeat each trial, under the same cap on memory.

```sh
go test ./internal/server/gateway -run 'Limit|Slow|Noisy' -v -parallel 1
```

## The rules as of 0.6.0

The manual gave these details until it was shortened.

### A search

Nodes report how much work is waiting on them, and a gateway admits a search only while every shard's replicas have room. So the slowest group of replicas sets the capacity, and there is no rate to configure.
Costly searches are refused before cheap ones.

Near capacity, searches wait for up to a quarter of their `timeout`. In a lasting overload, the excess is refused almost at once, the nodes' queues are halved, and the rest are answered whole.

A search that turns out too costly for the room that is left is refused at its deadline, under `nodes_full`. It is partial instead if its own work took half of its `timeout`, it met only one other search, or it has begun to send lines.
So is one that lacks only shards whose replicas are all eight times too slow, if those are at most a twentieth of the shards.

**Equal searches share one answer,** if they reach a gateway before the first of them has asked any shard, and their callers may read the same datasets. So each still has every line that was saved before it was sent. Exports are never shared.
While nodes are busy, a search that finds an equal one running waits for more, for up to a sixteenth of its `timeout`, or 250 ms. `search_shared_total` counts the searches that were spared.
A large cluster's other searches then wait up to 16 ms for each other, to share packets.

**From 24 shards up, a quick search races its last shards on other replicas,** if there is a machine for every two shards. So a stalled or slow machine delays it less. Idle nodes race the last 30%, and busy ones the last 3%. A node with a queue of 20 ms gets no races.
Give gateways `--no-races` where idle processors are not free, as on machines with CPU credits.

### Callers

**The heaviest callers are refused first.** Each node measures the work that every token or engineer has lately cost it, through all gateways. Without credentials, it goes by address.
A caller with under half of the typical share is *light*. Its searches go first on the nodes, and a gateway admits up to eight of them at once, however much work the others have waiting.
The heavy callers divide the rest by cost, and their long sums give way to a gateway's other work. A token has one share, however many addresses use it, so give each team and script its own.
Alert rules always count as light at a gateway, and have eight shares of its queue.

### A node

A node runs searches in turns of about a millisecond, cheapest first. Exports get what is left. A shard's searches normally go to one replica, whose caches stay warm, and the others take a share when it falls behind.

**Merges wait while searches keep the processors about 80% busy,** and one that has begun is dropped, which frees its memory. They go on after 15 minutes, or once a replica has 20 small segments.
The replica that takes the searches goes on from 8, after 30 s, since each segment adds to the cost of every search.

**After a start,** a node reads its replicas' last 35 minutes of segments into the page cache, up to a third of its memory limit or 2 GiB.
The replica that is searched most goes first. Until it has finished, gateways prefer its peers, unless those are down or busy.

### A write

A node slows senders by holding back its replies, while it is behind with writing segments or needs its processors for searches. Small requests are exempt, so quiet senders stay quick.
While searches queue, a backlog's writes and seals stand aside for up to 200 ms, and then take a fifth of a processor each.
A sender that has waited too long is [told to retry](../../docs/ingest.md#back-pressure).

## What each mechanism gains

| mechanism | figure | with it | without it |
| --- | --- | --- | --- |
| the search window | share of capacity that is answered in full, in a model at 3 times the capacity | 92 to 100%, or 70% if a search costs 250 ms | |
| the nodes' backlogs | admitted searches that are partial, in a model of a fleet with 9 gateways at 3 times the capacity | under 0.1% | 26% |
| shares by backlog, and later hedges | searches refused, in a model at 85% of the sum of a group's speeds | 0 to 6% | 5 to 12% |
| headroom for searches | jobs' p99 beside a flat-out replay, on nodes of one core; lines a second | 101 ms; 46,000 | 658 ms; 131,000 |
| light callers first | another caller's jobs that are complete, beside 200 heavy queries in flight | 100% | 74 to 80% |
| warming | time until no job is refused, after every node has restarted cold | 2 s | 8 s or more |
| twice the patience | share of capacity that is served | 88 to 121% | 80% |
| the fair queue | quiet senders' median wait, beside 4,000 senders with backlogs | 173 ms | 18.8 s |
| the exemption of small batches | the p99 of that wait | 366 ms | 1,016 ms |
| pacing of decoding and searches | short deadlines missed | none | 3, by up to 485 ms |
| pacing of accepts and handshakes | runs that missed a deadline | none of 2 | 2 of 4 |
| an earlier summary | short deadlines missed | none | 1, by 189 ms |
| a shared rate for streams | searches' p99, beside 20 exports | 178 ms | over 2 s |
| held replies | searches that were not served, 5 s after a flood | none | 151 |

On 8 cores, the p99 of quiet senders' wait is 92 ms, or 121 ms through a proxy. Probing a busy replica showed no clear gain or loss. The other mechanisms have not been measured alone.

The gains are mostly from single runs of [the overload scenes](../storage/fleet-overload.md#the-overload-scenes-and-three-nodes), on 4 cores of a machine that was busy with other work, so they show
large effects only. The journal lists each run: of [the queue](../searching/admission.md), [callers](../searching/fair-callers.md), [backlogs and headroom](../searching/admit-by-cost.md), [shares](../searching/balance.md), and [warming](../searching/warming.md). The model's and the quiet senders' figures come from:

```sh
go test ./internal/read/admit -v -run 'Overload|Miss'
go test ./internal/read/serve -run '^$' -bench Fleet -benchtime 1x
go test ./internal/server/gateway -run '^$' -bench QuietSenders -benchtime 1x
```

## Details that the manual leaves out

A node [aims at a third of its memory limit](../../docs/capacity.md#memory). Near that aim, it shrinks its caches and slows senders sooner. With over 8 replicas for each GiB of the aim, it merges more.
