# First touches, and short numbers

**Decisions.** A node touches [huge pages](huge-pages.md) shortly before its heap grows into them. Inverted lists are made a step at a time. An uncached array is read once for a set of values.
After 600 jobs of warming, a container shard's p99 wait fell by 8 to 30%. **A short number itself costs what it did:** about 12 CPU-ms on a warm replica, and up to 40 on one that gets only hedges.

## The problem

On real nodes the slowest jobs were mostly pasted short numbers, such as `"15"`. And the p99 after 600 jobs had [risen without explanation](../storage/pieces-of-ids.md).
We logged when each job of `BenchmarkShard` ran, and kept the samples of `perf` that fell within those of over 4 ms. Unlike Go's profiles, those show the kernel.

- **22% was the kernel clearing huge pages,** at 6 ms each, on a virtual machine that gives free memory back to its host. Whichever job allocated next paid, so costly jobs paid most often.
  Huge pages had arrived between the two builds whose p99 differed. With all of them touched beforehand, the p99 was 9.8 and 9.6 CPU-ms in place of 14.4 and 12.2.
- **Making inverted lists** took up to 15 ms of the one job that earned them their place.

## The result

`BenchmarkShard` with `-shard-fleet 30`, on container lines and two cores of a crowded AMD EPYC. The builds took turns, on three new seeds. Cells are the wait in ms.

| | p99, before | after | p99.9, before | after |
| --- | --- | --- | --- | --- |
| `-shard-spread 30` | 10.3, 6.3, 8.8 | 7.2, 5.8, 7.6 | 25, 12, 18 | 14, 18, 25 |
| whole traces | 5.4, 7.4, 8.5 | 4.9, 5.5, 6.3 | 14, 16, 17 | 9, 14, 14 |

The p99.9 is one job. For the last seed with spread, both builds' four worst jobs were the same pieces of IDs and expression, with like profiles.
A replica that gets one job in 25 did not change: its p99 was 18.8 and 13.6 CPU-ms, and is 16.0 and 14.8.

Three real nodes served 50 jobs a second for 30 s, soon after a bulk load, with `tools/load/pinned`. The gateway and the load shared two cores.

| | without touching ahead | with it |
| --- | --- | --- |
| ms that searches spent in faults of huge pages | 104, 215 | 6, 3 |
| the jobs' p99, ms | 25.4, 40.1 | 16.2, 36.7 |
| a node's memory at the end, MiB | 589 to 755 | 671 to 705 |
| its peak by the end of the bulk load and the first searches, in one pair | 657 to 675 | 691 to 700 |

Only the first row is firm. Other programs shared the cores, and a job's CPU differed by a fifth between runs.

## Each change

| change | gain by itself | price |
| --- | --- | --- |
| Every 100 ms, the pages from 8 to 48 MiB beyond the heap are touched, by how fast it grows | p99 wait of 7.6 ms against 9.4, and 6.5 against 9.0 beside the other changes | memory is taken sooner. It needs Linux 5.14. Pages that the runtime has given back are not touched again |
| A search sorts 65,536 rows of one inverted list in a segment | p99 from 3% worse to 10% better, and 3% better on average, in six pairs side by side | the mean is 1 to 4% higher until the lists are made |
| One pass for a few values, unless the array is cached | a cold search for a host had read 15 MB of streams, 9 of them twice | |
| An expression divides its entries without garbage | `/order 5\d\d\D/` 7.4 ms against 9.1, in one run. The mean expression did not change | |

## The roofline

| class, with spread | must read | floor, ms | now |
| --- | --- | --- | --- |
| a short number, cached | 50 MB: 15 of slots, 12 of fields' codes, 6 of streams twice, and 7 for times | 4, at 12 GB/s | 12. Slots are 34%, turning entries into rows 23%, and counting 30% |
| the same, from the file | the same | 10 more, at 5 GB/s | 37 to 40, on tmpfs |
| a number of four digits | about 40 MB more, since it may be the middle of a UUID | 8 more | 15 to 45 |

Other terms hardly help the last. Where they left 0.4% of the UUIDs, those lay in a fifth of the blocks, and the gaps were cheaper to read than to skip.

## Not kept

| idea | result |
| --- | --- |
| Remembering each pattern's walk across segments, since 1,744 groups had only 307 patterns | nothing. See the commit "Remember a pattern's walk from one segment to the next" |
| Sieves for groups of 32 entries, in place of 128 | within the noise, with a third more allocations |
| Steps of 16,384 rows | the same p99, and a mean 1 to 4% higher still |
| Touching all the huge pages at the start | not built. An idle node would take 600 MB |
| A cached filter of each block's four-digit parts of UUIDs | not built. By calculation it takes 14 MB and 40 ms a shard, for one job in 600, and a hedged replica would have none. It belongs in the format |
