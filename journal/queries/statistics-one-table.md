# A gateway sums counts, statistics and patterns in one kind of table

**Decision.** A count's values and steps, and the templates that patterns are folded from, are summed in an `agg.Table`, as statistics are. Each had Go maps of its own.

The doubt was the main job: a histogram on 600 shards has 180,000 cells, and a lookup for each would be slow. So arrays still gather the steps of the first values, now 64 and not 16,
and the table takes each of those cells once. `BenchmarkTally` sums and lists 600 replies. These are ms, in three alternating runs on a crowded machine.

| replies | maps | the table |
| --- | --- | --- |
| 5 values in 60 steps | 0.99, 0.81, 0.62 | 0.83, 0.60, 0.66 |
| 40 values in 60 steps, which gain by the further arrays | 12.7, 15.3, 11.7 | 5.0, 4.2, 6.0 |
| 20 values | 0.35, 0.37, 0.27 | 0.34, 0.32, 0.48 |
| 4,000 values, spelled out | 87, 55, 77 | 97, 71, 76 |

The last may be a tenth slower. The main job sends such values as packed counts once the nodes know a dictionary, and those are added up before they reach the table.

## What stays apart

- A count's replies keep their own encoding. Programs of the last release send it, and it is cut by the commonest values, where cells are paged by hash.
- A node counts buckets by codes, and only spells them at the end.
- A pattern's row is made after folding, and has its trend and the shard that holds its sample. That needs each shard's own reply, which a sum forgets.
