# 480 machines of two cores

## The questions

[Thirty machines](thirty-machines.md) now complete 500 jobs a second, and 350 with a zone cut. One machine can hold 600 shards, but not 3.6 million lines in each, nor 1.2 million more a second.
A job waits for the slowest of 200 groups and passes through 20 relays, so no smaller fleet can answer these:

1. Are 99.9% of 50 jobs a second complete, with a p99 of 150 ms? How far is that from a bare fan-out on the same machines?
2. Does that hold within 300 ms from the first second of a zone's cut, its loss of power, a slow gateway, or six slow nodes?
3. How soon is all normal after every node loses power, and does the count then equal the lines acknowledged?
4. How many bytes and second rounds does a job take at full depth, and how many jobs a second can the fleet serve?

No more than 500 machines were available. So the run has 480 nodes, each with the same load, and 600 remain unmeasured.
[The figures](#the-figures) are all from one run.

## Where a job waits

Mean ms on the critical path, at 50 jobs a second.

| | first calm stretch: median jobs | its slowest 1% | 500 a second: median jobs |
| --- | --- | --- | --- |
| waiting to hedge | 34 | 64 | 39 |
| network, with the relay | 7 | 14 | 27 |
| the node's queue | 2 | 69 | 149 |
| its work | 14 | 143 | 16 |
| of which CPU | 7 | 37 | 4 |
| merging and writing | 6 | 6 | 8 |
| in all | 72 | 315 | 265 |

1. **Half of the median job is the wait to hedge.** Among 480 shards nearly every job meets a stall, so nearly every job ends with a hedge, to a replica that has little cached. On 30 machines that wait was 5 ms.
   Hedges used 1.8% of requests, of a budget of 4%, and the median machine was five sixths idle. Hedging sooner is the first thing to try. It has not been tried.
2. **The tail is work that takes four times its CPU.** We had expected costly queries alone. Hosts took over 0.2 of a core from one machine in ten, and merges were still catching up after the load.
   The calm p99 fell from 225 to 204 and 133 ms over three minutes. The trace cannot divide that between merges, caches and hosts.
3. **Past capacity, jobs were refused.** None of 7,463 at 500 a second was partial. The fleet's limit is about 415, where 30 machines passed 500.
4. **A loss of power cost more than a cut,** with p99s of 375 and 222 ms. It came 30 s after the other zone's return, so it was not the same test.
5. **The slow gateway was never called slow.** It ran for 10 ms in every 50, and `status` still showed it as up. Jobs stayed within the goal.

## What one machine had got wrong

| | predicted | measured |
| --- | --- | --- |
| MB into the gateway for a job | 1.35 | 2.9 |
| jobs with a second round | 3 to 11% | 18% |
| a sorted export, in lines a second | 700,000 | 100,000 to 123,000, with the gateway at 1.2 cores |

The causes were [late lines and lulls](../searching/stragglers-and-lulls.md), which the model lacked, and [compression on one core](../searching/remote-exports.md), which loopback skips. For the export we had first blamed stalls.

## The figures

There are 8 gateways, and a control member in each zone. Senders add 960,000 lines a second.

| phase | jobs/s | s | p50 ms | p99 ms | complete | goal for 600 |
| --- | --- | --- | --- | --- | --- | --- |
| a bare fan-out, in which a shard works for about 2 ms | 50 | 15 | 43 | 123 | 100% | |
| 33 s after a bulk load | 50 | 15 | 94 | 674 | 100% | 3x the calm p99: **missed**, narrowly |
| **calm** | 50 | 40 | 72 | 225 | 100% | 150 ms: **missed** |
| | 200 | 12 | 85 | 314 | 100% | |
| | 350 | 12 | 129 | 643 | 100% | |
| | 500 | 15 | 300 | | 83%; the rest were busy | |
| **calm** | 50 | 30 | 63 | 204 | 100% | 150 ms: **missed** |
| one gateway at a fifth of its speed | 50 | 22 | 62 | 208 | 100% | 300 ms: met |
| five nodes at a fifth of their speed | 50 | 22 | 61 | 149 | 100% | 300 ms: met |
| **calm** | 50 | 18 | 57 | 133 | 100% | 150 ms: met |
| the controller's zone is cut off | 50 | 31 | 64 | 222 | 100% | 300 ms: met |
| it returns | 50 | 29 | 63 | 227 | 100% | |
| another zone loses power | 50 | 27 | 77 | 375 | 100% | 300 ms: **missed** |
| it returns | 50 | 11 | 84 | 479 | 100% | |
| all nodes lost power: from 5 s after the last one started | 50 | 24 | 159 | 629 | 100% | normal in 5 s: **missed**, though complete |

After that, the cluster's count equalled the 2,072,760,723 lines acknowledged. A sample of 1,202 answers, without substrings and expressions, was compared with the lines, and none was wrong.

The first three rows below predate fixes to [first rounds](../searching/stragglers-and-lulls.md) and [compressed exports](../searching/remote-exports.md), which have been measured only on one machine.

| other work | result | goal |
| --- | --- | --- |
| bytes into the gateway for a job | 2.9 MB | 1.5: **missed** |
| jobs with a second round | 18%, and 67% after the restart | 10%: **missed** |
| a sorted export | 100,000 to 123,000 lines a second | 1,000,000: **missed** |
| over 1.7 billion lines: distinct traces by service; a p99 by host | 2.2 s; 1.5 s | 2 s: **missed**; met |
| the 20 slowest traces among them | 0.3 s | 5 s: met |
| acknowledgements at 50 jobs a second, through the zones' losses too | p50 9 to 12 ms, p99 56 to 103 | |
| a bulk load | 6.6 million lines a second | |

When calm, the median node's machine uses 0.35 cores. Nodes peaked at 1.8 GB, and gateways at 2.3.

## A slice on one machine

`tools/fault fleet` gives each member a network namespace, a delayed link and an ext4 disk.
