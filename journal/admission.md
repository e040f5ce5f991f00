# One design for admission

**Decision.** Searches are admitted by a state machine with one window of open shard requests. Everything that waits at a
gateway waits in one kind of queue, which shares by cost. Of the earlier patches, those that showed no gain are gone.
[Overload](../docs/overload.md) describes the result, and [the earlier entry](overload.md) how the patches came about.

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
