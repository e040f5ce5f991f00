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
