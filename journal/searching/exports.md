# An export asks the shards whose lines come next

**Decision.** A stream gives credit in the order of the shards' watermarks, up to a horizon. A second goroutine writes.
Streams are slowed by how long other searches wait, and not by their mere presence.

## The problem

An export from 600 shards fell from 440,000 lines a second to 91,000 with 20 ms of delay, and to 38,000 beside two searches a second.

We had blamed too little memory. But 500,000 container lines a second need only 13 MB under way at 20 ms, and a stream had 64.
The fault was that [each shard got an equal part](credit.md). Lines are stored a batch at a time, so a few shards hold the next ones, and only their parts move.

## Credit

`TestAStreamMovesMuchOfItsShareInEachRoundTrip` runs the merge in virtual time, on 200 shards. This is the part of its memory that it moves in a round trip:

| where the lines lie | equal credit | by watermark |
| --- | --- | --- |
| evenly | 25% | 20% |
| in one batch at a time | 0.2% | 17% |
| in 20 at a time | 2.2% | 14% |
| in 400 at a time | 11% | 16% |
| all at one timestamp | 0.2% | 11% |
| a quarter on one shard | 0.7% | 12% |
| on half of the shards, and later on the others | 13% | 13% |

Even lines lose a fifth, since frames are smaller. The budget starts at 4 MiB, and grows only while the reader waits: a slow one held 75 MB, and now holds under 13.

- **A horizon that never moves back** gave 2 to 10%. One far horizon let shards fill the memory with lines that were not yet needed.
- **A horizon at the very next shard** gave 9% with 20 batches at a time. Two shards further gave 11%, and eight 14%.
- **Least frames of an eighth of the budget,** and not a third, gave even lines 12%.
- **A horizon in time,** from the recent rate of lines, was not built. It cannot divide lines that share a timestamp.
- **Dropping frames that lie too far ahead** was not built. Watermarks would have to move back.

A stream may now use two thirds of what the others leave, since tails and slow readers use little of their equal parts. The pool went from 160 MiB to 320.

## Yielding

Each search adds up what its critical path spent in queues, on links and without a processor. The streams' rate falls with the cube of that, down to the rate that used to be fixed.
Two rivals were only reasoned about. Yielding while a search runs would let streams send out their whole budget in each gap. Halving the rate whenever
a search waits would pin it to the least, since a search of 600 shards always waits for itself somewhere.

The new credit at first made the start of 40 exports spoil 44 of 78 searches. An export counted as a narrow search for its first 10,000 lines, which in frames of 4 KiB are thousands of requests.
It is now broad after 100 full replies, and 8 of 79 were spoiled. The old code spoiled none, but refused 13 of the exports.

What remained was the first round, which asks every shard and cannot yield. 32 of those filled the window. So streams that can wait now take turns, with 1,200 requests open between them.
On 30 nodes that shared three cores, with 600 shards and 3 million container lines, 40 exports had spoiled 22, 20 and 2 of the next 72 searches. With turns they spoiled none in three runs, and no export was refused.
Searches are still slow for about 6 s, with a p50 of 220 to 570 ms. One turn at a time was not tried, since one costly search would then hold up every terminal for half a second.

## Numbers

`go test ./internal/read/search -run '^$' -bench Export`, in thousands of lines a second. The gateway, the client and the fake nodes share three cores of a busy machine.
The first and last rows are three alternating runs, and the middle one is a single run.

| | even lines: alone | 20 ms | two searches a second | 20 batches at a time: alone | 20 ms | two searches a second |
| --- | --- | --- | --- | --- | --- | --- |
| before | 735-824 | 692-713 | 83-245 | 1,025-1,180 | 32-33 | 66-75 |
| the new credit and pool | 755 | 716 | 240 | 1,080 | 663 | 92 |
| **and the writer and yielding** | 914-928 | 795-906 | 793-915 | 1,044-1,405 | 687-829 | 888-1,579 |

The merging goroutine now takes 0.9 µs a line, largely in waiting for frames to come from memory. A second goroutine for writing had gained nothing [before](credit.md#streams), on short lines.

On 30 real nodes with 600 shards and 5.7 million container lines, all on three cores, the nodes are the limit. One run each:

| | before | after |
| --- | --- | --- |
| one export beside two searches a second, lines a second | 30,000 | 161,000 to 399,000, in three runs as the yielding was tuned |
| 20 exports and 20 slow readers, lines a second | 41,000, and 13 refused | 158,000 |
| the gateway's peak with those | 320 MiB | 510 to 690 MiB |
| p50 and p99 of 8 searches a second beside those, once all have begun. Calm, they are 45 and 71 ms | 53, 217 ms | 87, 170 ms |

With two nodes killed and one paused, an export gave every line once and in order.

The terminal takes about 1 µs for a container line as JSON, and 11 to 15 as text or CSV. It now formats on all cores. Beside the cluster on three, text went from 83,000 lines a second to 112,000.

Later it stopped building a map for each line, kept the order of names that repeat, and copied printable text in runs. Its output is the same, byte for byte. The best of 100 passes over 500 lines, on one core:

| µs a line | container | plain | untidy errors |
| --- | --- | --- | --- |
| text: before, now | 5.9, 3.0 | 2.5, 0.7 | 7.5, 1.9 |
| CSV | 10.4, 4.3 | 1.8, 1.0 | 14.1, 2.4 |

## What is left

A shard has one round open, so it gives at most 1.5 MiB in a round trip. A node parks 64 scans, so with many shards and many exports it reopens them: 12 µs a line against 5.
From ten shards up, [exports are compressed between members](six-hundred-shards.md#exports).
