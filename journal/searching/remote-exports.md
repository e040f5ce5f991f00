# A remote client's export is compressed on four cores

**Decision.** Two exports at a time get a zstd encoder with four workers, and a long export is no longer flushed after each buffer. A fast reader keeps its writing goroutine until near the deadline.

## The problem

On 480 machines, with 1% of requests stalling for 500 ms, a sorted export gave 100,000 to 123,000 container lines a second. The gateway used 1.2 of its eight cores. One machine had given 700,000.

**We blamed the stalls, or cold nodes, and were wrong.** The log of slow searches had the answer. Of 19.5 s, 13.3 went on writing, 4.9 on merging, 0.7 on sending requests, and only 0.6 on waiting for shards.
In a profile, zstd and its writes were half of the gateway's CPU, all on one goroutine at a time. In the second half of a 20 s timeout, that was the merging one.

No export on one machine had shown it, since [loopback is not compressed](compressed-replies.md). `BenchmarkExport` had no compression either, and its lines were all one letter. It now has container lines, stalls and a remote client.
Compressing such lines from mixed hosts takes about 4.4 µs each, and merging them 1.

## The change

The library can compress sections of 1 MiB side by side within one frame, but a flush waits for them all. So after its first 16 MiB, an export flushes only when lines have lingered, and near its end.
Up to 7 MiB can then be waiting for a reader. One that is too slow to take 128 MiB more by the deadline goes back to single flushed buffers, as all readers used to.

`go test ./internal/read/search -run '^$' -bench Export/600`, in thousands of lines a second. The gateway, the client and the fake nodes share four cores of a busy machine. Three alternating runs:

| | before | after |
| --- | --- | --- |
| not compressed | 530, 763, 539 | 713, 640, 667 |
| with stalls, and a round trip of 2 ms | 628, 681, 632 | 870, 784, 697 |
| **and compressed** | 170, 169, 179 | 352, 395, 410 |

An earlier pair gave 121 and 336. The last row now uses 3.6 of the four cores. The rule for the deadline plays no part in these, and its gain was not timed.
A real gateway, beside its six nodes on those cores, sent a million shorter lines in 1.3 and 1.2 s, against 1.8 and 1.7. Both replies were 41.3 MB.

These were not built:

- **No compression for exports.** A million of these lines a second are 10 Gbit/s.
- **A frame for each buffer.** Some clients stop after the first frame.
- **S2 for our own clients.** It would take a third of the CPU, for twice the bytes.

## Checks

A million lines lay on 60 shards of six nodes that stalled. 40,000 of them shared a timestamp. They were exported in both orders, by the terminal and as zstd through `curl`, each time with a node killed midway.
Every export had each line once, with its time, message and field, and all had the same order. That also checks [the readers' expanding of frames](six-hundred-nodes.md#exports).
Readers of 0.1, 1, 3 and 8 MB/s with a deadline of 6 s fared as before: the first two were cut off, and the others got their summaries.

## What is left

**It has not been run on the 480 machines again.** Merging took 2 µs a line there, which would allow about 400,000 a second. So the goal of a million is still missed.
gzip, and a third export at once, still get one core. A slow reader keeps its place among the two.
