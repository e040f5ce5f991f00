# A node, measured against its goals and the last release

**Decision.** Keep the new engine, and publish its misses. It makes new queries on long and untidy lines affordable, and pays in ingest CPU and
in the newest day's disk. No goal for the main job's p99 is met. [Performance](../../docs/performance.md) has the table of goals.

## Old against new

b2e3646 and ca9faab took turns, three times, on a 32-core AMD EPYC that ran nothing else. Both were driven by ca9faab's
`tools/bench --quick --history 31m --targets job`, with fresh seeds and 3.6M lines a shard in the range. No answer that was checked was wrong.

The turns were not alike. The new build ran three shapes side by side. The old one ran only plain and container lines, without tails, and was stopped after 135 s.
So the new build had the busier machine: about 17 cores against 10.

| plain, in the order run | b2e3646 | ca9faab | |
| --- | --- | --- | --- |
| lines and histogram, p50 ms | 11.1, 11.1, 12.4 | 12.3, 15.0, 13.6 | worse |
| its p99 | 97, 67, 206 | 54, 94, 49 | the ranges overlap |
| whole page, p50 | 31, 29, 40 | 20, 17, 18 | better |
| its p99 | 125, 126, 202 | 63, 56, 84 | better |
| its cores a node | 0.65, 0.60, 0.59 | 0.54, 0.45, 0.55 | better |
| a node's peak, MB | 814, 813, 925 | 495, 485, 524 | better |
| loading 11.2M lines, s | 18, 18, 17 | 36, 34, 38 | twice as slow |

Every plain job was complete in both. On container lines the old build took 112, 115 and 109 s to load, against 75, 70 and 75, and was stopped before it gave figures.
So there is no alternating comparison of searches on the shapes that the engine was built for. We have only [one crowded run](../storage/engine.md) of the old build, with 4% complete.

The new build's runs in full. Each cell is p50 / p99 in ms, and the share complete if that was not all. 2,000 is the deadline.

| | lines and histogram | whole page | beside 31-minute jobs | beside tails |
| --- | --- | --- | --- | --- |
| plain | 12 / 54 | 20 / 63 | 20 / 76 | 24 / 117 |
| | 15 / 94 | 17 / 56 | 17 / 81 | 22 / 131 |
| | 14 / 49 | 18 / 84 | 17 / 60 | 22 / 96 |
| container | 65 / 1,483, 99.8% | 30 / 342 | 30 / 124 | 48 / 817 |
| | 24 / 176 | 541 / 2,000, 96% | 31 / 171 | 39 / 195 |
| | 41 / 334 | 64 / 1,034 | 29 / 94 | 36 / 126 |
| untidy | 17 / 263 | 640 / 2,000, 91% | 803 / 2,000, 65% | 298 / 2,000, 95% |
| | 26 / 289 | 564 / 2,000, 89% | 549 / 2,000, 93% | 69 / 1,513, 99.8% |
| | 17 / 129 | 307 / 2,000, 98% | 571 / 2,000, 94% | 692 / 2,000, 73% |

The third column is in effect the whole page again, as all of history was 31 minutes. On container lines it is far better than the second, which came 8 s earlier.
Merges left from the load may explain that, but we did not check. Untidy pages fail in every phase, at 1.1 to 1.2 cores a node, while their lines and histogram
all complete. That points at the field names and values. No profile was taken.

## Costs

`--targets costs` ran once for each shape: plain and container at f8b9cbe, and real at ca9faab on a crowded machine. The old build's figures are from its one crowded run of
4.8M lines, so only large differences mean anything.

| b2e3646, then now | plain | container | real |
| --- | --- | --- | --- |
| a pasted query, CPU-ms | 40, 10.3 | 4,776, 17.5 | 563, 13.7 |
| geometric mean of the kinds | 13.4, 11.6 | 1,365, 15.5 | 115, 13.0 |
| ingest, CPU-µs a line | 10.6, 17.9 | 58, 39 | 13.5, 31 |
| the newest day's bytes a line | 18.7, 28.4 | 71, 54 | 24, 48 |

## Distance from the limits

- **Ingest.** [The roofline](../storage/building.md#the-roofline) for one build is 0.5 µs a plain line and 1.2 an untidy one, and a build takes 3 and 4 times that. Three replicas that each seal and merge
  once would need 3 µs a plain line for building. The whole path, with parsing, appending and the network, takes 17.9.
- **Search.** No roofline was calculated. The nearest thing is [the prototype](../storage/engine.md), in memory, at 2.0, 3.7 and 6.2 ms for a pasted query on plain, container and real lines.
  We are at 5, 4.7 and 2.2 times that, with the gateway and 500 lines included.
- **Latency and disk** have no roofline in this journal.

## Not measured

The untidy `costs` run was stopped after 370 s, during VictoriaLogs' turn. The tool prints a shape's table only at its end, so Shardlight's figures were lost with it.
The sorted export was stopped while it loaded. The main job on real lines, ranges of 6 hours, and the baseline 697ce89 were not run.
