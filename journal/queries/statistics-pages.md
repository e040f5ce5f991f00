# Statistics are merged page by page

**Decision.** Shards give their cells in pages, in the order of their groups' hashes, and the gateway merges each page as it comes. Nodes, gateways and a second `stats`
sum in one `agg.Table`. A table that is full gives up a range of hashes for later, and never waits.

## The problem

The [first build](statistics.md) kept every reply until the end, so a shard's share shrank with their number. On 600 shards, 20 distinct counts did not fit.
On a node, a million groups lay in two Go maps that were sorted and pruned in one step, while other searches waited. Two permits bounded that memory, so two questions by an ID locked out all others.

## Options

Only the chosen one was built.

| option | outcome |
| --- | --- |
| Larger shares, or merging in the relays | The gateway's memory still grows with the fleet, and a relay that fails loses a sector's work |
| Keep the sweep, which asked for one slice of hashes at a time | Each slice searched the range again, and held all 600 replies |
| A merge by key, as for lines | It needs a buffer for each shard, and one distinct count is 32 KiB |
| Settle the diverted batches by a plain count first | A round more for every question, and a dead shard would use four fifths of the time on it |
| **Pages by hash. The first is a count's reply** | A small question takes one round, as before |

A page is named by where it starts, so any replica can give it, and a hedge cannot count a cell twice. What a node keeps between pages is only a cache.
A sketch cannot give back a page. So the sum starts over if a shard whose page is merged must be asked about a diverted batch, or if a later page holds other such batches than the first.
The second try waits for the first pages before it merges any.

**Extremes.** Once a part of the lines has 20 groups at or above some maximum, no line below it matters. So nodes drop those lines by their codes, and never read their keys.
Ties are all kept, which frees this from the order of ties. Other functions, or steps, take a second round for the winners.

## Measured

Lines from 4,000 hosts of 20 services, with a 10 s timeout. All members share 3 cores of a busy machine. "Before" is one run, and "after" the range of several.

| 600 shards of 24,000 lines, on 6 nodes | before | after | after, on 8 cores | from the shards |
| --- | --- | --- | --- | --- |
| `distinct(trace_id) by service` | partial, 3 rows of 20 | 1.5 to 2.0 s | 0.4 to 0.6 s | 115 MB |
| `p99(took_ms) by host \| top 10` | partial | 2.4 to 2.6 s | 1.0 to 1.1 s | 109 MB |
| `p99(took_ms) by service`, every 30 s | partial | 1.5 to 1.9 s | 0.5 to 0.6 s | 42 MB |
| `distinct(host)`, every 30 s | 400 | | 0.4 s | 104 MB |
| `count() by host`, every minute | partial | 4.7 s, once | 2.1 to 2.2 s | 63 MB |

The gateway peaked at 145 MiB, and at 209 with the last one's 93,000 rows.

| 3 shards of 3.6 million lines, with 1.5 million traces | before | after |
| --- | --- | --- |
| `max(took_ms) by trace_id \| top 20` | partial | 0.05 to 0.12 s |
| the same with `count()`, by `sort` and `limit` | partial | 0.2 s |
| `sum(took_ms) by trace_id \| top 20` | partial | 0.9 to 1.0 s |
| `count() by trace_id`, `where`, and a count | 5.5 s | 1.0 to 1.1 s |
| `p99(took_ms) by host \| top 10` | 3.4 s | 0.3 s |

Beside two loops of the first query, 50 jobs a second had a p99 of 8 and 9 ms, against 4 alone, on 8 cores. It had been over a second.

Each later change by itself, in CPU. Runs differ by up to a third.

| change | on | before, after |
| --- | --- | --- |
| take a segment's rows in the order of the key's codes | a sum by trace, in the store | 2,130, 340 ms |
| group only the lanes that have a value | a p99 by service, of a field in a fifth of the lines | 23, 14 ms |
| distinct counts from cached hashes, which now take 8 bytes a value and not 4 | by service | 276, 105 ms |
| merge a little of each page in turn | the gateway, for the p99 by host on 600 shards | 1,330, 990 ms |
| fetch 32 cells' memory before encoding them | a sum by trace | 910, 790 ms |
| skip unwanted keys by hash | an extreme with a second round | 910, 480 ms |
| add values group by group | a p99 by host, with the hosts' lines mixed; on the generator's lines | 1,060, 740 ms; no gain |

Percentiles and distinct counts have their own stores now. The libraries' took several allocations for each cell, and for each merge. That was not timed alone.

## Large sums take turns

Equal shares cost throughput: together, sums by trace took twice as long as one after another, and half of eight ended partial. The likely cause, which was not profiled, is that
smaller tables and cells dropped between pages both search the range again. A first page's range of hashes tells how large the shard's answer is. Past 8 MiB, a sum needs one of the gateway's two turns
before it asks for more. Smaller sums do not wait, which is what was wrong with the first build's permits. Where one group fills a first page the estimate is rough, and a smaller sum may take a turn too.

Refusing on the nodes was rejected by reasoning: each would pick different questions, and all would fail. Refusing with no wait would fail a dashboard's third panel, which has the time to finish.

Each is one run, on 3 shards with 1.5 million groups, with all members on 3 cores. One sum takes 1.1 to 2.1 s.

| sums at once, with 20 s | equal shares | turns |
| --- | --- | --- |
| 4 | complete in 6.6 to 8.8 s | complete in 3.4 to 5.9 s |
| 8 | 2 complete, 4 partial, 2 busy | 5 complete, 3 busy |
| 8, through two gateways | 4 complete, 4 partial | 4 complete, 4 busy |

## What went wrong

- Dividing rows by a column's sections gained nothing, since `service` has none. It was removed.
- Groups were given their codes from one list, to save allocations. A table that lacked a later field then appended to one group's codes, over its neighbour's. The naive evaluator found it.
- A narrowing table could at first drop its only cell. Sorted lines have one cell and no later page, so they would have been lost. A table now always keeps some.
- With 100 shards on a node, one costly question filled the node's backlog by itself, and was refused on an idle cluster. The backlog now leaves out the costliest search with all its shards.

## What is left

- [Working in bulk](statistics-bulk.md) has what still misses half of ClickHouse's CPU.
- Turns are a gateway's, so many gateways can still crowd a node. A sum is known to be large only after its first search of the range. Without turns, nodes peaked at 790 MiB under 32 sums.
- A sum of several ranges waits in the first for a shard that is [connected and silent](../bugs/fixed/bug-large-sum-waits-for-dead-shard.md), and may then lack the time for the others. It is partial either way, but then names every shard.
- One goroutine merges a question's pages, at about 150 ns a cell. Stages other than a first `where` take 1.5 µs a row.
- Nothing was measured on several machines. The simulation asks no statistics.

**Tests.** `cells_test.go`, `cells_turn_test.go` and `TestPipelinesAgreeWithTheNaiveEvaluator` in `internal/read/search`, the latter also with tiny pages and tables, and `table_test.go` in `internal/model/agg`.
