# A job's last milliseconds

**Decision.** An overview's lines are compressed on a goroutine of their own, while its sums are made. Compressing a page in parallel pieces lost.
**The goals of 12 µs a shard and 1.5 MB a job are still missed.**

## Where the time goes

A calm job on [the fleet](../testing/where-the-time-goes.md) took 13 ms after its last shard had answered, and a typical shard spent 12.5 ms in sending.

| part | ms | what it is |
| --- | --- | --- |
| writing | 3.0 | zstd, of 650 kB for a full page |
| merging | 3.2 | the sums of three counts, and JSON for five summaries, one with every shard's trace |
| outside | 6.9 | the client's round trip of 3, two tunnels, and decoding |
| the gateway's encoding | 1.5 | 477 requests of 850 bytes |
| gateway to relay, and back | 6.1 | a round trip of 3, and 100 kB through two tunnels |
| relay to node, and back | 4.9 | a second round trip of 3 |

So half of the sending is two round trips, and not one. Going direct would trade the second for 954 packets through one tunnel, which [take longer](tree.md).

A gateway at 62 jobs a second spent 70 µs for a job and shard. The profile is flat, and most of it is the first touch of fresh memory.

| part | µs |
| --- | --- |
| reading, decrypting and decoding replies | 16 |
| checking counts, and expanding and merging lines | 12 |
| choosing replicas, and encoding and writing requests | 9 |
| the collector and the scheduler | 10 |
| zstd | 7 |
| sums, summaries and JSON | 5 |
| the rest | 11 |

[Trains](packets-under-load.md) take 15% off that under load, through fewer reads and wake-ups.

## What we tried

| change | result, on a crowded Xeon |
| --- | --- |
| **Compress beside the sums** | From the last reply to the end, `BenchmarkGateway` took 3.8, 4.2 and 4.1 ms, against 4.7, 4.7 and 5.1. Its shards repeat one shard's lines, so zstd costs it under 1 ms, and all of that is hidden. By the table above the fleet should gain nearly 3 ms |
| Compress a page's pieces of 128 KiB on several cores, and join their blocks into one frame ([the patch](../rivals/page-in-pieces.patch)) | On four cores a page of 642 kB took 1.9 to 4.6 ms, against 2.8 to 3.3. It grew from 101 to 131 kB, since each piece starts with no history. Those bytes take 2.4 ms at 100 Mbit/s |

The first borrows 1 MiB from the gateway's pool for those milliseconds. A traced path now ends when the sums do, so what is left of the compression counts as outside the gateway.

Reusing the replies' memory might save 4%. Counts and field names point into it until their call ends, and some are kept longer, so a mistake would be a wrong answer. It was not built.
