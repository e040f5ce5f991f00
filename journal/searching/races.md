# Race the last shards, and delete standbys

**Decision.** From 24 shards up, a quick search asks a second replica for all its unanswered shards once 70% have answered, and the third soon after. That share falls to the last 3% as nodes get busy.
A race is an ordinary request. [Standbys](../replaced/standbys.md) are gone. **On 60 machines the calm p50 and p99 went from 50 and 173 ms to 41 and 115,** in one run of each build.

## What the fleet's records showed

On [477 machines](../testing/where-the-time-goes.md) the hedge was 31 of a calm job's 69 ms. We sorted 1,028 calm jobs by their last answer. Times are medians, in ms.

| the last answer | share | asked at | came at | what held it |
| --- | --- | --- | --- | --- |
| a standby's | 37% | 37 | 50 | the claim's round trip, of 7.7 |
| a hedge that did its own work | 32% | 47 | 64 | it left late: there was no standby, or that was slow too |
| the first replica's | 31% | 0 | 54 | a robbed machine, and no race won |

- **A claim needed no barrier.** The mean had mixed the three kinds. So a standby that answered unasked could have helped in only a third of the jobs.
- **Standbys made the common case slower.** Encoding twice the requests moved the median shard from 16.4 to 19.4 ms, and the 90th percentile from 25.9 to 29.9.
- **A robbed machine never has time to spare,** so it was never raced on. Yet it was often the only other replica.
- **With a zone down, 9 of the 11 slowest calm jobs waited out a whole stall of 500 ms,** seven of them on one node. Our reading is that its shard's hedges had kept losing, so it was allowed no more.

## The options

[The model](following-the-mean.md#the-model) has 477 nodes and 50 jobs a second. Each row is one seed of 600 jobs, in which chance moves a p99 by a sixth. The work includes packets.

| | p50, p90, p99 ms | further replies | work for a job and shard, ms |
| --- | --- | --- | --- |
| only hedges | 79, 137, 337 | 3% | 3.1 |
| standbys, as in 0.5.0 | 67, 87, 125 | 4% | 5.6 |
| standbys sent after the first requests, and claimed for the last 15% | 57, 70, 93 | 13% | 5.8 |
| that, for the last 30% | 55, 68, 92 | 22% | 5.8 |
| that for 15%, and tied: a standby answers unless the first replica says within 2 ms that it has | 56, 70, 95 | 20% | 6.1 |
| that for 15%, and every standby answers | 56, 69, 92 | 84% | 5.9 |
| no standbys, and the last 5% raced | 65, 84, 106 | 5% | 3.1 |
| the last 15% | 61, 74, 113 | 14% | 3.4 |
| **the last 30%** | **58, 70, 99** | 25% | **3.7** |
| the last 50% | 57, 70, 92 | 36% | 4.1 |

**We expected tied requests to win.** With 0.5.0's late claims, tying gained 4 ms. Asking earlier gains more, and then neither tying nor the standby itself is worth more than 3 ms.
The search is a tenth of a round, and the rest is the way there and back. A race goes direct, so it skips the relay and the wait for the other 476 requests to be encoded.

From the third row on, each row has three more changes. The final code lacks the last, and gave 59, 71 and 92.

| change | alone, with standbys |
| --- | --- |
| A replica with no time to spare may be raced on | without it, the third row was 58, 75, 124 |
| The third replica is raced after 0.4 of the time so far, and not all of it | a p99 of 111 against 121, which is within chance |
| Searches avoid machines by their [stolen time](following-the-mean.md#what-was-not-kept) | without it, the third row was 57, 70, 98 |

`rivals/tied-lag-and-hash.patch` has all the variants, behind switches, against `38e0edfc`.

## Under load

The share is 30% times the square of the share of this search's own replies that report spare time. So it falls within one job. A node's spare time now ends at 65% busy, and not 75%.

Racing the last 3% at any load was a surprise. Those are mostly costly queries on a slow machine, which report progress, and so were never hedged. These runs have 120 nodes and two seeds.

| p99 ms | without | with |
| --- | --- | --- |
| 500 jobs a second | 351 | 185 |
| a zone down, 300 | 355 | 314 |
| a zone down, and a robbed pair is the limit: jobs served a second | 250 | 248 |

**Our first rule fed that overload, and served 222.** It raced any round that had been silent for three usual backlogs, as a stall. In a full pair that moved each one's queue to the other.
That rule now holds only while most nodes are idle. Otherwise a node with a backlog of 20 ms gets no race. Freeing ordinary hedges from a shard's debt in the same way buried a slow group, and three tests said so.

When load steps from a tenth of the capacity to three times it, 24 nodes get 23 further requests in the first 100 ms, and 10 in the next 10 s.

## On real processes

`rivals/races.sh` gives 24 nodes a core each of a quiet AMD EPYC, with 150,000 container lines a shard and 1% of stalls. A spinner shares four of those cores. There is no delay on the links, and no relay.
The builds ran in turn, three times each. None of 3,915 checked answers was wrong.

| 50 jobs a second | p50 ms | p99 ms | the nodes' CPU-s |
| --- | --- | --- | --- |
| only hedges, in both builds | 5.5 to 6.4 | 12.0 to 15.7 | 14.3 to 15.3 |
| standbys | 6.3, 5.5, 5.5 | 15.0, 12.3, 13.4 | 24.7, 23.2, 26.1 |
| **races** | 5.5, 5.3, 5.5 | 11.1, 11.3, 12.3 | 16.8, 17.3, 17.6 |
| a zone down: standbys | 6.3, 6.6, 6.6 | 17.0, 16.5, 18.3 | 16.3, 15.6, 15.7 |
| a zone down: **races** | 6.7, 6.7, 6.0 | 14.7, 15.5, 15.5 | 12.0, 11.9, 10.2 |

With a zone down and 1,000 jobs a second, the p99 was 69, 76 and 48 ms, against 47, 51 and 53 with standbys. That build also had uncapped shares, and counted nodes as idle up to 75% busy. Both were then undone.
A second benchmark could not tell the causes apart, since its host stole too much: equal runs gave p99s from 63 to 363 ms. In it a gateway with races completed every job in 12 stretches of 12, and one without in 4 of 6.

## On 60 machines

Each had two cores and 3.6 million container lines. `f466bffb` ran first, and then 0.5.0. The builds differ in much else, and hosts stole more from the new one under load.

| | 0.5.0: p50, p99 ms; hedges | with races |
| --- | --- | --- |
| 50 jobs a second | 50, 173; 5.6% | 41, 115; 27% |
| a zone down | 54, 348; 4.9% | 60, 286; 21% |
| hedges at 300 and 600 jobs a second | 4.1, 3.2% | 6.3, 3.1% |

The last shard's wait to be hedged fell from 18 to 7 ms, and its barrier is now the largest part, at 12 ms. The new build was slower under load. It sent no more requests at 600 a second, so races are not the suspect.

## Right answers

A race passes its own barrier, as any request does. Two seeds in 13 of the simulation race half of every search's shards, and `-races` makes all of them. 1,500 such seeds passed.
One of the mutants lets only races answer before their barrier. The 25th seed finds a complete answer that lacks saved lines.

The fault tool has no scene for races, since from 34 nodes every quick search has one. A run on 24 nodes broke no promise. One on 34, at a load average of 130, had no wrong answer, but 14 replies missed short deadlines.
Those that it printed came before the first fault, and the gateway had timed them at 2 to 56 ms. We put that down to the machine, and did not repeat the run.

## What it costs, and what stands in the way

A calm gateway sends about 120 direct requests for each job on 477 shards, and as many cancels. The model charges 22 µs for each, and a real send may cost more. Up to a quarter more replies may come.

The model's calm job is still five times the limit of 11 ms. Of its 59 ms, 13 lie outside the shards, and about 23 pass before 70% have answered, mostly in encoding and relays.
The rest is a few shards with two robbed replicas, since every answer needs a peer. Asking the second peer after 5 ms, in place of 15, gave 4 ms more in the model. But the real wait is 12 ms at most, and with the final code 6 in place of 12 gained only 1 ms. So it was left alone.
With a zone down every answer needs both survivors, and races gain less.

## In short

While nodes are idle, the last 30% of the shards get a race, and on busy nodes the last 3%. Races and other hedges go direct. Other requests go through relays in a large cluster, so a gateway sends 21 packets to reach 600 nodes.
