# Rounds, watermarks and the fan-out

**Decision.** A search is a series of rounds that each stand alone and end with a watermark, so that any replica can answer one.

## The problem

One gateway merges 600 sorted streams, any of which may stall or move to another replica, without
repeating or reordering a line, and twice for every job.

## Rounds, not streams

The first design had long-lived streams with credit, resumed from a watermark after a stall. We built only
the resumption. A *round* is one request and one reply: the lines after this key, up to this credit, and
then a watermark. No contender was built; these were the reasons.

- A stall in mid-stream is hedged by the same code as one at the start, and any replica can answer.
- Exactly one reply to a round is taken, so overlapping hedges cannot repeat a line.
- A shard without credit has no open round, so it is never timed, and a slow reader causes no hedges.
- A node keeps nothing that must be cleared. A parked snapshot spares later rounds the barrier, and expires.

The price is that a shard idles between its reply and the next grant. That limited exports, until the
gateway asked ahead and the node read ahead: see [credit](credit.md).

A scan that finds nothing still replies after 20 ms with a watermark, so that the cut-off can stop it. Later
slices are up to 200 ms, since each costs a round trip and another chance of a stall.

## Exclusion

The merge waits for the lowest watermark, so one silent shard blocks all output. It is excluded at four
fifths of the deadline, once and for good. Letting it back would put late lines behind ones already sent.
Excluding at the deadline would leave no time to fetch the others' later rounds. The cursor carries the
shards that a page passed over, or the next page would call the gap complete.

## Where the time went

At first 600 nodes needed 20 cores for 25 jobs/s, and the median was 550 ms on a shared machine. Only 41%
of that was searching. The rest was eight packets for each node and job (two requests, two barriers, two
replies), each waking threads, and 10% was Go's monitor thread.

These ran on 150 nodes pinned to 8 cores of a shared machine, one run each, so trust the cores more than the times.

| step, all in d7a2f69 | nodes' cores | p50 ms |
| --- | --- | --- |
| before | 4.9 | 102 |
| before, with 1 ms of timer slack | 4.1 | 89 |
| a job's search and count share a packet, a barrier and a worker | 4.3 | 134 |
| and one thread a node | 4.0 | 64 |
| and 1 ms of timer slack | 3.5 | 55 |

`SCHED_BATCH` for the nodes showed no gain. The engine's memory of answers then took that to 2.4 cores.

To share a packet, a search's first requests wait 1 ms for others, in a *wave*. We expected that wait to be
what mattered. On an idle machine at 25 jobs/s it is worth only 6%: 7.4 to 7.5 cores against 8.0 without
(bec9ff9, `SHARDLIGHT_NO_WAVES`), at the same median. Requests sent together mostly meet in the connection's
writer anyway. It stays because it also caps a busy gateway's packets, at 100,000 a second for first rounds.

## One level or two

A second level of mergers would help if the gateway's CPU limited the fan-out. It does not. On 600 processes
on one idle 32-core machine, with 100,000 lines/s of ingest included:

| jobs/s | p50, p99 ms | gateway's cores | nodes' cores |
| --- | --- | --- | --- |
| 25 | 24, 57 | 1.6 | 7.4 |
| 50 | 26, 63 | 2.3 | 10.9 |
| 100 | 42, 95 | 3.5 | 18.8 |
| 200 | 106, 293 | 4.3 | 22.4 |

The nodes run out first, while a job costs the gateway less as waves fill. In profiles, most of the gateway's
time is the kernel's TCP, and the merge is about 1%. So we built no second level of mergers.
We also reasoned that one would only send the same packets from somewhere else. That was wrong across machines, where
most of those packets then stay on loopback: see [relays](relay.md).

More gateways do not help while the nodes are the limit. Four of them at 200 jobs/s completed 92.5%, in one run
of 8 s, where one completed 99 to 100%. The likely reason is that each fills its own waves, so fewer barriers are shared.

## Partners

In overload a job's search and count were admitted separately, and about a quarter of the answers were half
of a job. Now the second follows the first past the queue (d2a49cc).
At 200 jobs/s, where next to nothing is refused, the run without it was no worse (p99 234 against 293 ms).
We did not compare the two at 600 jobs/s. There, with it, the totals put such halves at about 2% of the answers or fewer.

A search that waits for a dead shard once kept its seat for 500 ms, and its first credit until its deadline.
With half of 6 shards stuck, 87% of jobs were then refused. It now gives both up by 200 ms (9068405), and 4% of
those that miss are refused.
