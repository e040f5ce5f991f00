# When members collect garbage

**Decision.** Members collect garbage at a share of the live heap plus a fixed margin, and not when the heap has doubled. [Fourteen days](fourteen-days.md) has a node's present numbers.

Go collects when the heap has doubled. A profile of a gateway taking logs, with a small live heap,
showed a quarter of its CPU in the collector. At the other end, a node with a full 512 MiB cache
would reach 1 GB, which is its whole allowance.

`8dcd9f6` collects at the live heap plus half, plus 64 MiB on a gateway and 24 MiB elsewhere. The
fixed part is an untouched allocation. Setting the percentage again after each collection would do
the same, but stops the world each time, and was not built.

Three alternating runs on a busy 32-core machine, with 3 nodes, 60,000 lines/s and 20 jobs/s.
`GOGC=100` restores Go's rule.

| | gateway cores | nodes' cores | nodes' peak MB | gateway's peak MB |
| --- | --- | --- | --- | --- |
| Go's rule | 0.52, 0.55, 0.54 | 1.26, 1.38, 1.35 | 1143, 1094, 1172 | 587, 628, 677 |
| ours | 0.51, 0.47, 0.52 | 1.23, 1.10, 1.28 | 933, 937, 900 | 604, 597, 604 |

We expected to win back most of that quarter. The CPU gain was under a tenth, because a backfill
had already grown the heap. The change stays for the nodes' memory, which fell by a fifth. It did
nothing for the gateway's peak.

## What a node holds

| A node holds | |
| --- | --- |
| segments' directories | 5 to 11 KB each: 50 to 100 MB for three replicas of 14 days |
| memory tables, with their batches | up to about 30 MB each; one a replica, or six under overload |
| pages that searches come back to | up to a twelfth of the limit, and at most 1 GiB: `shardlight_store_cache_bytes` |
| what recent queries have found | some tens of MB, and up to about 200 |
| a merge | up to about 700 MB while it runs; one runs at a time. Up to 48 MiB is kept for the next seal or merge |
| garbage | a quarter of the rest, plus an eighth of the limit, from 24 to 192 MiB. Setting `GOGC` replaces this rule. Only the quarter is allowed once the heap would pass 512 MiB, or up to 800 with a full cache and no merge |

| | |
| --- | --- |
| Memory tables | one a replica, and up to 5 more that wait to be sealed. At 2, senders are slowed |
| Sealing | at about 60,000 lines, 16 MiB, or 24 MiB of log, on up to half of the node's cores; also after 10 to 20 minutes with no writes, if the table holds 1 MiB. A replica's first table is cut short at random, so that a shard's replicas seal and merge at different moments |
| Merging | into segments of up to a million lines, so a busy shard makes about 220 a day. A node runs one merge at a time, which bounds its [memory](../../docs/capacity.md#memory), and only while the disk has room for the result. Fewer are joined if moving their fields between columns would take over 96 MiB, or indexing their words over 256 MiB |
| Merging early | a replica that serves over about 100 pages a second first joins its sealed tables into quarters of a segment. That rewrites their lines once more, and makes each search about 8% cheaper |
| Compressing | a segment that is a day old is rewritten once, in a denser form that is slower to search, unless it will expire within 6 hours |
| Scrub | reads every file at 8 MiB/s, 10 to 20 minutes after start, and then after each rest of 12 to 24 hours |

## Where a node's memory goes, as of 0.6.0

A node aims at a third of that limit, or 1 GiB if that is more. Its cache takes up to a sixth of the limit, and the matches of repeated queries about a twentieth. Near its aim, the node gives up most of that, and slows senders sooner. With over 8 replicas for each GiB of its aim, it seals smaller tables, and so merges more.

With a limit of 2 GiB or more, a node asks Linux for transparent huge pages.
