# Where a job waits

**Decision.** Every search records its critical path, in 16 parts that add up to its time. Each answer carries its node's barrier, queue, work and CPU
times, and a relay adds its own. [Monitoring](../../docs/monitoring.md#where-a-search-waits) lists the parts, and `internal/read/critpath` has the method.

## The problem

On 30 machines a calm job took 41 to 47 ms, with a p99 of about 155. On one machine three nodes gave it 9 ms, and 44 to 51. The nodes' histograms could not
explain that, since a job waits for its slowest shard, and the old trace gave only each attempt's start and end.

## The options

All were only reasoned about, apart from the last row's costs, which are below.

| option | outcome |
| --- | --- |
| spans with timestamps, joined afterwards | They compare clocks whose skew can exceed the parts, and make thousands of spans a job |
| the mean or the maximum of each part, over the shards | Means miss the straggler. Maxima come from different shards, and add up to more than the job |
| charge each wait to the reply that ends it | A search wakes for each eighth of its replies, so most of the time would go to shards that held nothing up |
| keep every attempt, and walk back from the end | Exact, but an export's memory would have no bound |
| **each round remembers the path at its start; an answer that was waited for replaces the path** | One copy for each batch of rounds, and one small allocation for each wake-up |

- **A relay encodes a reply as its bundle leaves,** and no longer as it arrives. A frame that is already encoded cannot say how long it was held.
  So a held reply no longer leaves early with the relay's own packets. It still waits 4 ms at most.
- **CPU time is the thread's,** read at both ends of a turn. Locking the goroutine to its thread would be exact, but would make every block a hand-over between threads.
  If the readings cannot be one thread's, the turn's length stands in.
- **`network` is a remainder.** It holds the wire, and any time that a message lay in a buffer while its process did something else.
  A reply that waits for the next request's step, to share its packet, is there too. The kernel's receive timestamps could divide it, and have not been tried.
- **A round's cause is taken to be the last answer before it.** That is a guess if several came together.
- **Only answers carry times.** The work of an attempt that lost its race is in no figure.

`TestADelayShowsWhereItWasPlanted` puts a delay in each of 11 places on a fake clock, alone and all at once, and wants exactly those parts back. Its neighbours cover the other five.

## The cost

Shares of the nodes' and the gateway's samples in `perf`, on 3 nodes with no TLS. A rare ID is the cheapest job, at about 6 ms of CPU in all.

| | pasted words | a rare ID |
| --- | --- | --- |
| reading the thread's clock, 1.3 µs a turn | 0.47% | 0.36 to 0.41% |
| the recorder and the histograms | 0.08% | 0.09 to 0.11% |
| with `trace=true`: building and encoding an overview's two paths | not measured | 0.39% |

That leaves out the few more bytes in each reply, and the relay's bookkeeping. A path takes 6.4 µs to report. An overview first had one in each of its
five summaries, which took about 0.75% of the cheapest job. Whole runs cannot resolve any of this: in three pairs of 1,215 jobs, the members used 17.1, 17.7 and 20.1 s
without the trace, and 17.3, 17.3 and 18.4 with it.

## What it shows on three cores

One machine, with every process on the same three cores: the nodes, a gateway, the load tool, and a TCP proxy that held each direction to a node for 1 ms.
No TLS. Container lines: 60,000 a shard on 30 nodes, in 6 sectors, and 900,000 on 3. Each column pair is one run of `load run --shape container`, whose every answer was complete.
The figures are means in ms, of the tenth of the jobs around the p50 and of the slowest 1%, which is only 4, 6 and 12 jobs.

| | 30 nodes, 5 jobs/s: p50 | slowest | 30 nodes, 10 jobs/s, 1% stall: p50 | slowest | 3 nodes, 30 jobs/s, 1% stall: p50 | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| hedge | 0 | 0 | 8.6 | 100.7 | 0 | 7.2 |
| network | 3.7 | 9.3 | 5.2 | 24.2 | 4.1 | 14.9 |
| relay_network | 7.0 | 29.0 | 7.4 | 17.0 | | |
| relay_in and relay_held | 0.1 | 0.3 | 0.1 | 0.0 | | |
| barrier | 14.4 | 20.0 | 15.1 | 19.1 | 4.1 | 5.2 |
| queue | 0.1 | 10.9 | 0.1 | 4.3 | 0.3 | 0.4 |
| work (its CPU) | 2.9 (1.1) | 15.2 (5.4) | 3.2 (1.5) | 17.5 (4.3) | 4.7 (3.6) | 24.5 (14.3) |
| later_rounds, all for `lines` | 0.9 | 0 | 2.0 | 0 | 0.0 | 2.0 |
| the gateway's other parts | 1.6 | 4.0 | 1.7 | 3.1 | 1.3 | 2.6 |
| outside the gateway | 1.3 | 1.7 | 2.0 | 7.3 | 1.7 | 3.2 |
| **in all** | **32.0** | **90.4** | **45.6** | **193.3** | **16.3** | **59.8** |

**What is spoiled.** Thirty nodes share three cores, and all get a job at once. Its 22 ms of work, and its packets, therefore queue in the kernel's scheduler.
That wait lands in `barrier`, in both networks, and in `work` beyond its CPU, so none of those is a fleet's figure. The proxy is in the same queue: a round trip that
should take 2 ms took 4, even on 3 nodes. Other programs also ran on the machine. An earlier run with stalls, while they kept these cores busier, had a median `work` of 11 ms for 2 of CPU.

**What holds anyway.**

1. **A relayed job makes three round trips in a row:** to the relay, to the node, and to the barrier's peer. Each waits for another process to be scheduled.
   They are 79% of the calm median here, and two of them are half of it on 3 nodes. Work is 9% and 29%.
2. **Stalls make the tail, through the wait for a hedge.** With 30 shards a quarter of jobs meet a stall of 1 request in 100. The hedge then waits for up to 1.5 times
   the job's own 90th percentile, and makes its trips afresh. So whatever slows a round is paid about two and a half times. On 3 nodes the rule is tighter, and hedges are an eighth of the tail.
3. **The relay's own holding, the gateway's wake-ups, admission and merging are small,** at this size: 5% together. The reply that a job waits for is usually its sector's last, which leaves at once.
4. **Later rounds cost 1 to 2 ms of the median,** and each was for `lines`. Shards this shallow say little of that.
5. **A node that lacks processors shows little `queue`.** Its workers are free, and it is the process that waits. To find a sick machine, compare `work` with its CPU time,
   and the networks with the round trip. `queue` alone would miss it.

## What only more machines can answer

- With two cores to a node, how much of the three trips is left above the wire's 6 ms? If it is still most of the median, the remedy is fewer trips in a row, and not less work.
- Is the p99 of 155 ms the wait for hedges, as here, or `queue` and `work` on the busiest machine, which does twice the median's work? Run with and without stalls.
- At 600 shards, how large are `sending`, `wakeup` and `merging`, which grow with the shards, and the later rounds that 58% of jobs take?
