# What a new query costs beside its matching

**Decision.** A gateway skips most of the expressions behind its hints, keeps the cut-off without a map, and wakes less often. Gateways and control members get 300 µs of timer slack.
A gateway's CPU for a page fell by 15 to 40%. The node is unchanged, and **the goal is missed: 0.086 of ClickHouse's CPU, against 0.05.** The whole gain is within that benchmark's noise.

## The problem

[Matching is a sixth](../storage/pieces-of-ids.md#what-is-left) of what `tools/bench --targets costs` measures. This is a profile of all members over just its ten kinds, on container lines, before the changes.

| | share |
| --- | --- |
| the node finds, reads and renders the lines, with its reads of the file | 30% |
| it matches and counts | 19% |
| the gateway's handler: parsing, merging, JSON and writes | 13% |
| the runtime's monitor: node, gateway, control | 5%, 4%, 3% |
| the scheduler's sleeping and waking: the same | 3%, 4%, 3% |
| the frames between node and gateway | 5% |

Members that were asked nothing took about 8 CPU-ms a second for a node, and 20 to 26 for the others. For control members most of that is the waking, not the work.

## The result

One shard of 3.6M lines on three cores of a crowded virtual machine, with the nodes just restarted. "Before" is b6d5bc5a.
Cells are CPU-ms a job: the median and the range of five runs by turns, on the same files and queries.

| | plain: before | after | container: before | after |
| --- | --- | --- | --- | --- |
| the gateway | 2.0, 1.2 to 2.5 | 1.2, 0.9 to 1.4 | 2.6, 2.0 to 4.3 | 2.2, 1.8 to 3.1 |
| three control members | 0.33, 0.13 to 0.51 | 0.21, 0.12 to 0.27 | 0.55, 0.37 to 1.7 | 0.46, 0.32 to 1.3 |
| all members, geometric mean | 5.7, 3.4 to 8.1 | 5.4, 4.1 to 5.8 | 11.1, 7.7 to 15.4 | 9.7, 7.4 to 14.3 |
| one run of the benchmark itself, with checked answers: of ClickHouse's | 0.094 | 0.086 | 0.075 | 0.086 |

So one run of the benchmark cannot show a change of a tenth. It came out worse on container lines.

## What each change gained

Shares are from profiles.

| change | before | after |
| --- | --- | --- |
| A habit is tried only if the text has the characters that its expression needs: parsing, of the gateway | 7 to 9% | 5 to 6% |
| The cut-off is a sorted list, of the gateway | 2.2 to 2.5% | 0.7 to 1% |
| The same for 600 shards, in µs: 500 lines; 10,000, **which got worse** | 190 to 210; 1,950 | 130 to 160; 3,250 |
| Timer slack: the monitor, of the gateway; of control | 13 to 16%; 33 to 37% | 7 to 9%; 20 to 25% |
| A lone request is written by its own goroutine. An idle writer ticks twice a second, not 50 times | not timed alone | |

The monitor's thread exists before any of our code runs, and only a privileged process may change another thread's slack. So `shardlight up` and the systemd units set it, and a member that is started otherwise has none.
Nodes get none either. The monitor frees a processor that waits for the disk, so by calculation slack would quarter the reads that a cold search can start in a second.

## The roofline

These are estimates, for a container page of 650 KB. Matching needs 0.5 to 1 ms, and 500 lines [1 to 1.5](page-lines.md#the-roofline). Five copies at 5 GB/s take 0.65, and a dozen wake-ups 0.3.
That is about 3 ms, or 0.03 of ClickHouse's, and the goal allows 5. No function of ours has 3% of the rest. The lines mostly wait for scattered memory, which only a format that keeps a line's parts together would change.

Two things make much of the noise. The first touch of memory took from 3 to 23% of a run, probably by whether the host had to supply it. And in some runs the searches moved to another replica, whose cache was empty. Those runs were among the dearest.

## Not kept, and wrong guesses

| idea | result |
| --- | --- |
| Filling half of the cache from first misses, four times as fast ("Admit a search's first misses while the cache is mostly empty") | Reads fell from 9% to 2% of a container run, and its median from 9.7 ms to 7.1. But plain lines gained nothing, and their first 80 jobs took 9.3 to 11.7 ms, against 6.2 to 8.4. A busy node fills its cache in a second anyway |
| Building derived items sooner too | no gain: inverted lists were built for too few uses |
| That huge pages had made the first touches dearer | with first misses, small pages gave 4.9 ms against 5.7 on plain lines, and 8.8 against 7.1 on container lines. It is undecided |
| Corking the client's connection around each large write | writes were 7.6 to 7.7% of the gateway against 8.1, and 11 to 13% against 13 on container lines. Not committed |
