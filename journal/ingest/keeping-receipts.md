# Keeping receipts beside the lines

**Decision.** A request's receipt is a batch of a hidden dataset, in the same segments as the lines. It has a horizon and a clock of its own, stays on the nodes when its lines go cold, and is found by its one field when a search must leave it out.

## The problem

A receipt says what a request's first try decided. As an ordinary batch it gets replication, backups, moves and the archive for nothing. But it then meets everything else that a batch meets. It must last 7 days whatever the retention, keep no expired line on a disk, appear in no figure, and slow no search.

## Searches

We took a hidden dataset to be free, since a cache holds each dataset's rows in a segment, and a first benchmark showed no difference. That benchmark's 11 segments fitted the cache. With the cache turned off, the same jobs took five times as long.
The first search of each new segment would have paid that, and so would every search of more than a few hundred segments.

The figures are the sum of the mean CPU times of the ten kinds of query in `BenchmarkWorkload/untidy`, with `-workload-page`, and a receipt for each batch. The machine was busy, so differences under 15% are noise.

| how receipts are left out | CPU ms, each run |
| --- | --- |
| there are none | 68, 69, 75, 75, 75, 77, 80, 85, 86, 90 |
| as another dataset, with its rows in the cache | 89, 91, 94 (beside 85, 86 and 90) |
| the same, with nothing in the cache | 374, 395 |
| by their field, among each search's matches, with no cache | 82, 84 (beside 68 and 69) |
| **by their field, once for each table** | 75, 81, 87 (beside 75, 75 and 77) |
| the same, with nothing in the cache | 69, 80, 106 |

The chosen way caches the few rows to remove, where a dataset's entry is the many to keep, and does nothing for a table with no match. It checks the number of rows against the table's count of receipts. If erased lines make them differ, it reads the batches once.

A listing of field names also fell off its quick path: 0.05 ms for a segment of 600,000 lines became 0.76 ms. It now reads the segment's list of names again, and passes over the receipts' field: 0.03 ms.
Sealing and merging cost the same with receipts as without: 6.8 and 5.6 µs a line.

A search of only some of several datasets still pays that fivefold cost wherever the cache misses. That was so before, and is worth a look.

## Expiry

| option | verdict |
| --- | --- |
| One more retention on the map's clock | That clock stands still while no dataset has a retention, and starting it would change how every line is dated. It also believes a jump of the clocks after the longest retention. With 7 days among those, a cluster that keeps lines for an hour would take a week to catch up after a night switched off |
| A horizon that follows the clocks, at most a quarter faster than real time | After a jump ahead, receipts last only 5.6 days, and a jump of a year takes four to work off |
| **A second clock of the same kind** | Only its horizon is stored. A new controller waits again before it believes a lag, so receipts may last longer, and never shorter |

The horizon exists from the cluster's first second. We thought of leaving it out for the first week, which would have spared young clusters the paths for several horizons. No test would then have run the code that every real cluster runs.

With a shorter retention, a segment is rewritten as soon as all its lines have expired, and keeps only its receipts. Without that rule its lines would have waited for a further fifth of the retention.

With a longer one, we first trimmed every segment on its ninth day. That writes every line once more, to free a few bytes in a thousand. A segment is now rewritten for its receipts only if they take a thirty-second of it. Fewer stay until its lines go, and no retry or backup sees them.

## The archive

Receipts get segments of their own there, since their retention differs. That doubles the objects of a flush, and spares every cold segment a rewrite after a week.

They never go cold by age, and do not hold back the eviction of their segment's lines. After a recovery they are cold like everything else. Saving them on the nodes again would have made "receipts are hot" always true, but a week of a busy shard is millions of batches, and a recovery must take seconds.

## Restores

A node counts receipts among a page's blank lines, so every total that a command prints is right with no further code.
While a restore is unfinished, a retry waits only if the backups have a receipt of its dates. It used to wait for any batch of those dates, which now held up new requests beside a backup from before receipts.

## What is left

- A backup or an archive can have a request's lines and lack its receipt, if the request was saved while the backup ran or just before the cluster was lost. A retry then repeats if the rules have changed too.
- Freeing an expired segment now needs room for its receipts, as it does wherever datasets share a segment.
