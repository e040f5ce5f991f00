# Ask for huge pages, and keep them whole

**Decision.** A node with a memory limit of 2 GiB or more asks for huge pages for the first fifth of that limit, up to 640 MiB. Its collections, and no longer the runtime's memory limit, hold the heap to its budget.
A shard's work takes 11 to 12% less CPU.

## The problem

A container job cost a real node 1.9 ms at 700 a second, and no function of ours had over 3% of that. But the largest ones were all first touches of scattered memory.
The cache is hundreds of MB in pages of 4 KB, and on a virtual machine each miss of the TLB walks two sets of tables.
Where Linux gives huge pages only on request, as here, a Go program gets none.

[An earlier attempt](ordinary-job.md#not-kept-and-wrong-guesses) moved the heap to huge pages while it was in use, and each move stalled the node for 6 ms. This one marks the addresses before the heap grows into them, so nothing moves.

## What it gained

`BenchmarkShard` with `-shard-fleet 30 -shard-spread 30 -shard-live 5000`, on container lines. The builds ran at once, and changed cores ten times a second. Cells are CPU-ms a job, for two seeds.

| | mean | median |
| --- | --- | --- |
| small pages | 1.14, 1.08 | 0.53, 0.50 |
| **the heap in huge pages** | 1.01, 0.94 | 0.48, 0.46 |
| the program's code too, which was not kept | 0.98, 1.00 | 0.47, 0.47 |

Real nodes are harder to compare. In one cluster at 160 jobs a second, with TLS, a node with huge pages took 2.87 ms a job, and one without 3.17.
Two such runs at 300 a second overloaded their cores, and showed no difference. In runs by turns the host's own speed changed by 20%.

## Keeping them whole

After two minutes with merges, only 116 of 612 MiB were still huge pages. The heap's budget had been the runtime's memory limit, and from 95% of that limit the runtime gives back any free page that it finds.
Each breaks up the huge page around it, so giving back a few MB lost a hundred.

Now the collector's percentage keeps the heap within the budget, and the limit lies further off by half of the cache's size. It never passes [the node's bound](../bugs/fixed/bug-node-passes-a-gibibyte.md), and a node that nobody searches is as it was.
With four times the usual ingest, two such nodes kept 504 to 612 MiB for 80 s, until a large merge took one down to 358. A node without the change, beside them, fell to 358.
The kernel joins pages again at about 1.6 MB a second.

## The price

- **The marked addresses stay mapped.** The most was 1.5 GiB at first, as we thought that untouched memory was free. Under a limit of 1.5 GiB on their data, nodes then died at once, which `TestLimitsUnderAMemoryCap` caught.
  Nodes of 4 GB mark 614 MiB either way. Those of 8 GB marked twice that in the runs on 30 and 480 machines, and have not been measured since.
- **A flood still breaks up half of them,** since the bound then binds.
- **Growing the heap probably stalls for longer at a time,** where the host gives memory only on first touch. In a node's first 10 s, at 200 jobs a second, the p99 was 43, 42, 25 and 74 ms, against 26 in one run without. Nodes now [touch them ahead](first-touch.md).
  With that, at 100 jobs a second, a restart's first 10 s had a p99 of 30, 33 and 30 ms. It was 28 twice with huge pages refused, and 35, 36 and 33 at 29e918e1.
- An idle node takes 57 MiB, against 45 at 29e918e1.
- The peak of memory did not change: 791 to 820 MiB, against 781 to 799.
