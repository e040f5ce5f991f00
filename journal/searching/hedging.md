# When to hedge

**Decision.** A round is hedged when it is slow beside the same search's other shards, and hedges draw on a budget.

## The problem

With 1% of requests stalling for 500 ms, a job of 1,200 requests always meets a stall, and one job in
eight meets a second on the hedge. Hedges must fix that within 5% of requests, and die away when every
node is slow. Jobs differ a hundredfold in cost, so no single delay suits them all.

## The contenders

All are in bec9ff9, picked by `SHARDLIGHT_HEDGE_TRIGGER`, and were removed in 351f4ef. All keep the
choice of replica, failover and the last attempts on a stuck shard.

| trigger | hedges a round after | budget |
| --- | --- | --- |
| none | never | |
| naive | 10 ms | none |
| fixed | 10 ms | 4% |
| percentile | the 97th percentile of all searches' recent rounds | 4% |
| relative, by replies | a margin past the replies of this search's other shards | 4% |
| **relative, by signs of life** | the same, but a report of progress counts as well | 4%, half kept for stragglers |

## On 600 processes

`up --nodes 600 --stall 0.01:500ms` and `tools/load`, with 100,000 lines/s and 50,000 to 65,000 lines a
shard, on an otherwise idle 32-core AMD EPYC. One run of 9 or 10 s each, in turn, with no wrong answer.
At 200 jobs/s the machine is saturated. A refused job counts as 2,000 ms.

| trigger | 25 jobs/s: p50, p99 ms | hedges | 200 jobs/s: p50, p99 ms | complete | hedges |
| --- | --- | --- | --- | --- | --- |
| none | 515, 535 | 0 | 2,000, 2,000 | 49% | 0 |
| naive | 24, 80 | 27.7% | 310, 2,000 | 57% | 46.4% |
| fixed | 64, 509 | 3.8% | 541, 2,000 | 86% | 3.8% |
| percentile | 25, 229 | 3.1% | 117, 328 | 100% | 2.8% |
| by replies | 29, 63 | 1.1% | not run | | |
| **by signs of life** | 24, 62 | 1.1% | 106, 293 | 100% | 2.2% |

The last row's repeats in the same hour: p99 57 and 65 ms when calm; 664 ms and 99.1% when saturated.
So percentile and relative are level in saturation, and differ when calm.

## In a model

`go test ./internal/read/scatter -run '^$' -bench Hedging -benchtime 1x -count 3` runs the real state machine
in virtual time, and gives the ranges below. *Deep* has a 2 ms round trip, machines that differ by 2x,
and requests of up to 50 ms. *Overload* is 3x, on 120 nodes. Naive is one run, and its deep ones did not
end in 150 s.

| trigger | 600 nodes: p50, p99 ms | hedges | deep: p50, p99 ms | hedges | overload: useful work | hedges |
| --- | --- | --- | --- | --- | --- | --- |
| none | 501, 521-522 | 0 | 504, 638-769 | 0 | 43-46% | 0 |
| naive | 11, 35 | 6.6% | | | 83% | 79% |
| fixed | 11-12, 64-110 | 3.3-3.6% | 23-26, 240-342 | 3.9% | 86-87% | 3.8% |
| percentile | 14-16, 59-65 | 3.3-3.5% | 47-52, 205-257 | 1.9-2.1% | 98% | 3.2-3.3% |
| by replies | 4.6, 50-56 | 1.3% | 12-13, 166-208 | 1.5-1.6% | 98-99% | 1.3-1.9% |
| **by signs of life** | 4.5, 50-51 | 1.2-1.3% | 12-13, 178-223 | 1.1% | 98% | 1.4-1.6% |

## Why relative

A fixed delay spends the budget on costly jobs, whose every shard is late, and has none left for real
stalls. A percentile over all searches is set by the costly ones, so cheap searches wait for it. A
search's own shards are a fresh sample of the same query under the same load.

## What we got wrong

- **We expected signs of life to cut the deep p99.** They did not: that tail is costly jobs queueing
  behind each other. They stay because they send a third fewer hedges there, by not racing a slow machine
  that is working.
- **No hedging is not the cheap choice in overload.** A stalled search keeps its seat and its memory, so
  half of the jobs were refused.
- **Free hedges were a leak, twice.** The last attempts on stuck shards reached 40% of requests on a
  saturated machine, and 0c24835 stops them when the search's median is slow too. Hedges that leave a
  silent node then reached 9% on a starved one, where many live nodes look silent. Since bec9ff9 both draw
  on a second budget of 0.8%, deep enough for a cut zone. Starved again, hedges were 3.7 and 4.3%.
- **A fixed reserve does not keep a deadline.** On a machine at a load of several hundred, replies came up
  to 1.2 s after a 2 s deadline, timed by a client that was starved too. The reserve now grows with how
  late the gateway's timers fire (d7a2f69), and its readers share no lock. That cannot cover the first
  seconds of such a spell. Lowering the nodes' priority in `up` (c47011f) gained nothing on an idle machine
  (p99 68 against 57 ms; 98.0 against 99.1% complete when saturated) and left them at the mercy of
  any other work, so it went.

## The rules in detail

| share of `timeout` | with 2 s | what happens |
| --- | --- | --- |
| 1/4, at most 5 s | 0.5 s | a request that is still waiting to be admitted is refused as busy. So is one that, once admitted, waits a quarter of `timeout` for a processor |
| 1/2, at most 10 s | 1 s | a waiting request is refused only now if its [caller](../../docs/limits.md#noisy-callers) has 256 waiting |
| 4/5 | 1.6 s | a shard that has made no progress is given up, so that the others' lines can be delivered |
| 19/20 | 1.9 s | the gateway stops asking, and writes the summary. A page of up to 10,000 lines first gets the lines of the shards that have finished, if half have |

With a long `timeout`, a shard is given up after 15 s without progress, and the summary gets 0.5 s.
A shard that has already answered, and is no slower than the others, is waited for until 9/10.
The time counts from when the gateway's machine received the request.
A gateway that has lately had to wait for a processor, or whose round trip to the client is over 50 ms, takes the last two steps earlier, by up to a
third of `timeout`. One that is paused or starved without warning can still be late, so clients
need a timeout of their own.

**Hedging.** When a shard is silent for longer than the same search's other shards were, the gateway
asks another replica as well, up to 4 times, and takes the first reply. If all shards are slow, none
is hedged, and nor is one that is at work if the other replica is busy. From 64 shards up, the last few stragglers
are raced on both other replicas at once. Hedges have a budget of 4% of requests, and 0.8% more is saved up for nodes that go silent.
Leaving a broken connection is free, as are the last attempts on a few stuck shards.
From 96 nodes up, a first attempt goes through a [relay](../../docs/architecture.md), and hedges go direct.

A shard whose hedges do not win gets only one for every 8 searches, since its other replicas are no quicker.
If it stays 200 ms behind the others for 10 s, `shardlight status` names it and its nodes. A node that usually
takes over twice as long as its peers is asked last, as is one with a long queue. That is forgotten within 8 s, and a node that has just
returned is passed over for 3 s.
