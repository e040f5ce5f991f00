# 480 machines of two cores

## The questions

[Thirty machines](thirty-machines.md) now complete 500 jobs a second, and 350 with a zone cut. One machine can hold 600 shards, but not 3.6 million lines in each, nor 1.2 million more a second.
A job waits for the slowest of 200 groups and passes through 20 relays, so no smaller fleet can answer these:

1. Are 99.9% of 50 jobs a second complete, with a p99 of 150 ms? How far is that from a bare fan-out on the same machines?
2. Does that hold within 300 ms from the first second of a zone's cut, its loss of power, a slow gateway, or six slow nodes?
3. How soon is all normal after every node loses power, and does the count then equal the lines acknowledged?
4. How many bytes and second rounds does a job take at full depth, and how many jobs a second can the fleet serve?

No more than 500 machines were available. So the run has 480 nodes, each with the same load, and 600 remain unmeasured.
[Scale](../docs/scale.md#480-machines) has the figures, all from one run.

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

The causes were [late lines and lulls](stragglers-and-lulls.md), which the model lacked, and [compression on one core](remote-exports.md), which loopback skips. For the export we had first blamed stalls.
