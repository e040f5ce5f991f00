# 600 nodes with container-platform lines

**Decision.** [The headline of release 0.2.0](#the-run-in-full) was this run, at `95233fd`, although one of its nine gateways was faulty. It replaces [the run on plain lines](one-core-fleet.md),
whose code collapsed under load. A full-size run could be paid for only once more, and we spent it on the harder shape. Every figure is from a single run.

## Which shape

Plain lines would have shown whether the fleet had regained [the first engine's speed](one-core-fleet.md#against-the-first-engine). Container-platform lines are what the goal names,
and one core had completed none of their jobs before. A rehearsal on 30 machines completed all of them once it was warm, with a p50 of 90 ms and a p99 of 450.
Loading took 7.6 minutes, and left nothing for a second shape. So **600 machines with plain lines have not been measured on today's code.**

## The faulty gateway

We learnt of it only after the run. The bare fan-out had shown it before the first job was sent, but we had queued every phase ahead, to save time, and did not look.
**Read the floor for each gateway before going on, and replace a machine that fails it.** The load tool should also record which gateway took each job and each write.

| | the faulty gateway | the other eight |
| --- | --- | --- |
| bare fan-out: complete | 32 and 54% | 100% |
| its p50, ms | 2,003 and 1,306 | 43 to 55 |
| late bare pings | 2,407 | 0 to 56 |
| busy cores, of 8 | 2.6 | 1.5 to 3.2 |

It had idle cores, so the cause is probably its host or its network. It took a ninth of the jobs. In the calm stretch 5.4% of all jobs were missed, and the other eight logged one partial answer.

## Against the run before

The shapes differ, and this one costs a node about twice as much for each job.

| complete | `ca9faab`, plain | `95233fd`, container, with the faulty gateway |
| --- | --- | --- |
| calm; its p50 | 99.97%; 145 ms | 94.6%; 112 ms |
| the whole page | 17% | 88% |
| overload | none at 200 jobs/s | 79 a second at 300 |
| from 5 s after it | 23% | 96% |
| a zone cut; without power | 51%; 48% | 90%; 93% |
| the controller's zone cut | 4% | 70% |
| after all nodes lose power, twice | 40%, 57% | 84%, 73% |
| shard requests a job after that | about 1,075 | 621 to 625, the median of the logged jobs |

## What the records show

1. **Cold nodes are slow for half a minute.** The first 30 s, and the same time after each loss of power, had many partial answers on the sound gateways too.
   The median machine was about 53% busy then, against 41% when calm. The [page cache](../storage/page-cache.md) and the remembered matches start empty, which probably explains it.
2. **Expressions and substrings fail first.** Over the whole run about half of them were complete, against 79% of traces.
3. **The whole page takes two rounds.** Its logged jobs had a median of 1,222 shard requests. The hosts' values probably outgrow their first credit on every shard.
4. **A job moves 3.8 MB from the shards,** to return 0.4. The [first credit](../searching/credit.md) is counted in lines, and was chosen on lines a quarter of this size.
5. **Most partial answers under stress still list over 100 shards:** 110 of 170 with the controller's zone cut. The nodes were slow together then, so we cannot say that any healthy shard was listed.
6. **Two groups recur** among the answers that lacked a few shards: 26, 226 and 426, and 192, 392 and 592. With a zone down, the slowest group sets the result.

Five nodes were profiled for 10 s of the whole page. Each used 0.39 cores: 50% for counts, of which two thirds was matching, 18% for seals and merges, 6% for the transport and 6% for replication.

## What to try next

None of these has been tried.

1. Repeat the run with sound gateways, two cores a node, and both shapes.
2. Size the first credit in bytes, and give a field's values enough credit for one round.
3. Find what a restarted node spends its first half minute on.
4. Time an export from 600 shards through a sound gateway.

## The check

A 2% sample of the jobs took 4 to 6 minutes on 64 cores, after the fleet had been given up.
The final count was taken while the last senders were still catching up, so it shows no loss only to within 68,000 lines. Take it after the feeds have ended.

## The run in full

On 600 separate machines with one core each, Shardlight takes 1.2 million container-platform lines a second, and answers 50 jobs a second over 2.18 billion of them.
**When calm, the p50 is 112 ms, which is 2.2 times that of a bare fan-out on the same machines. 94.6% of jobs are complete, so the p99 is a miss.**

One of the nine gateways was on a faulty machine throughout this run. Through it, the bare fan-out completed only 32 to 54% of its jobs, and so missed its p99 as well.
The other eight took about 1,760 of the calm jobs. Their logs show one partial answer, and six others that took over a second. We have no p99 for them alone.

Most of [the goals](#goals) are missed. The nodes have half of [the cores that we recommend](../../docs/capacity.md), and we have not measured 600 with two.

### Method

A *job* here is a search for the newest 500 lines of the last 30 minutes and the count for its histogram, timed from its intended start to its last byte.
[Benchmarks](../../docs/benchmarks.md#the-workload) describes the queries, of which at least 30% are new. After the first 70 s, one job in five covers all of history, which is 31 to 38 minutes.

| | |
| --- | --- |
| nodes | 600 machines with 1 core and 4 GB, in 3 zones. Default flags, except that 1% of shard requests stall for 500 ms |
| data | 600 shards of 3 replicas, with **3.6 million lines of about 1 KB a shard** in 30 minutes. 4,000 senders add 1.2 million a second, compressed, throughout |
| others | 9 gateways with 8 cores, outside the zones; 3 control members with 2 cores, one a zone; 9 machines for the load. Jobs go to the gateways in turn |
| machines | virtual, on shared AMD EPYC hosts. Their speeds differ by up to 2x |
| network | TLS over software tunnels, which use the machines' own cores. The round trip is 2 ms or more, and packets hold up to 60,000 bytes |
| bare fan-out | a separate program that imitates a job: one round through 20 relays, with the same stalls, barriers and rate of writes. A shard works for 2 ms, and replies with 3 KB |

### Results

Each row is a single stretch of one run, in this order, so a row inherits the state that the one above left. A job that is not complete counts as taking its deadline of 2 s,
and in every one of Shardlight's rows the p99 falls on such a job. A cut takes some seconds to reach every link. "After" rows start about 10 s after the return, unless they say otherwise.

The last column leaves the faulty gateway out. It counts the partial answers in the other eight's logs, which do not list refusals, and drop entries past two a second.

| phase | jobs/s | s | p50 ms | complete | busy | hedges | partial on the eight |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the bare fan-out, twice | 50 | 15 | 51, 50 | 92, 96% | | 22, 14% | 0, with a p99 of 127 and 115 ms |
| the first searches, 100 s after the history was loaded | 50 | 30 | 793 | 70% | 10% | 3.4% | 177 or more |
| **calm** | 50 | 40 | **112** | **94.6%** | 3.5% | 2.7% | **1** |
| the whole page, with field names and values | 50 | 40 | 447 | 88% | 4.9% | 2.4% | 27 |
| 3.6 million lines a second | 50 | 20 | 544 | 80% | 4.7% | 3.4% | 57 |
| overload | 300 | 15 | 2,000 | 27%, or 79 a second | 65% | 3.2% | 106 or more |
| from 5 s after that | 50 | 19 | 95 | 96% | 2.2% | 2.5% | 0 |
| a zone cut off | 50 | 30 | 301 | 90% | 1.9% | 3.5% | 31 |
| after | 50 | 15 | 128 | 97% | 0.8% | 2.8% | 6 |
| a zone without power | 50 | 15 | 214 | 93% | 3.8% | 3.3% | 0 |
| after | 50 | 19 | 123 | 97% | 1.4% | 2.6% | 0 |
| the controller's zone cut off | 50 | 33 | 907 | 70% | 9.7% | 4.4% | 170 |
| after | 50 | 15 | 138 | 96% | 1.5% | 2.8% | 0 |
| after every node loses power | 50 | 35 | 318 | 84% | 4.1% | 2.7% | about 100 |
| after every node loses power again | 50 | 35 | 677 | 73% | 7.3% | 2.7% | about 200 |

**Answers.** A 2% sample of the jobs, without substrings and expressions, is compared with all 2,809,006,196 lines, made again from the seed. None of its 875 answers is wrong.
The other jobs are checked only for order, range, length and naming every shard.

**Ingest.** Every request is acknowledged, with a p50 of 12 ms when calm and 212 ms in the burst. Some senders fall up to four minutes behind, so the p99 is tens of seconds.
They are probably those of the faulty gateway, but the records do not name gateways. A count after both losses of power, taken while the last senders caught up, gives 2,808,929,508 lines.
That lies between the lines acknowledged and the lines sent in that second, which are 68,000 apart.

**Deadlines.** 228 of the 27,590 jobs end over 250 ms late, and 88 of those have no reply after 3 s. Of the 2,564 bare pings that were late, 2,407 went to the faulty gateway.

**Resources.** When calm, the median node's machine uses 0.41 cores, and the busiest 0.73. A gateway uses 0.8 to 2.0, and its machine 1.5 to 3.2.
The peak memory is 1.1 GB for a node, and 1.1 to 1.6 GB for a gateway, or 1.8 for the faulty one. The history loads at 4.8 million lines a second.

### Goals

| goal | result |
| --- | --- |
| p50 50 ms and p99 140 ms, or within 1.1x of the bare fan-out | **missed**: the p50 is 112 ms, or 2.2x, and the p99 is not a complete answer |
| 99.9% complete | **missed**: 94.6% |
| hedges under 5% | met: 2.7% |
| 500 jobs a second on plain lines and nodes of two cores, all complete, p99 200 ms | not measured on 60 nodes. [Three such nodes](../storage/search-cost.md) complete them all, with a p99 of 94 ms in the latest run |
| whole nodes pause 1% of the time: p99 278 ms | not measured |
| any zone cut off: every job complete | **missed**: 90%, and 70% for the controller's. Met on 30 machines with plain lines |
| one slow group of replicas delays only its own shards | not measured at this size |
| all nodes lose power: nothing lost, and a normal p99 within 10 s | no loss is found. The time is **missed**: about 30 and 40 s. Met on 30 machines with plain lines |
| acknowledgement p99 50 ms, in a 3x burst too, and beside a slow disk | **missed**. Met on 30 machines with plain lines. A slow disk is not measured at this size |
| quiet senders wait 250 ms while 4,000 others replay a backlog | not measured at this size |
| at 3x capacity, 90% of it is served, and all is normal 5 s later | it is normal 5 s later. The capacity was not measured apart. [Overload](../../docs/overload.md#measured) has small clusters |
| a sorted export from 600 shards, at 2 million lines a second | **missed**: 19,000 a second, in the only trial, which went through the faulty gateway |
| patterns within twice a histogram's time | **missed**: 2.7, 4.5 and 14 times, for three queries on the idle fleet, which took 234, 336 and 928 ms |
| statistics and extraction at half of ClickHouse's CPU | not measured at this size. See [performance](../../docs/performance.md#statistics) |
