# Old segments are converted a full piece at a time, and searched in small parts until then

**Decision.** The merge job converts the newest old segment, one piece a step. A piece is up to a million lines or
128 MiB of memory tables. Pieces keep temporary names until all are written, and replace the segment in one commit.
Until then a block is searched by decoding parts of 4 MiB of text, and only at times where it has lines.

## What was wrong with the first version

It treated conversion as a trim. These faults were found by reading it, and each now has a test.

| fault | remedy |
| --- | --- |
| It wrote a piece for each memory table, which merges then rewrote | Many tables go into one piece, and lines are divided evenly. In the upgrade test a node that converted everything wrote 75.0 MB, and ended with 75.2 |
| Pieces had their final names at once. If the old segment was then discarded and pulled again, a salvage would have taken both copies | temporary names |
| One step converted a whole segment, while merges and trims of every replica waited | one piece a step |
| It could fill the disk to the point where senders are refused, and never looked for room again in an idle store | It leaves twice the reserve, looks every 10 s, and doubles its estimate after running out |
| It dropped expired batches, which made holes and tiny pieces | It keeps every batch. Expiry removes the pieces |
| A search decoded a whole block. The 5 KB sample `segment-v1-repeats` is 290 MB of text | parts |

## What it costs

Stores of 2.4M lines that b2e3646 wrote, converted on two cores of a busy machine. Every file that was written was kept.

| | plain | container | untidy | real |
| --- | --- | --- | --- | --- |
| CPU, µs a line | 3.0 | 12.4 | 11.0 | 4.1 |
| peak memory of the process, MB | 297 | 547 | 669 | 527 |
| disk before and after, MB, not yet dense | 42, 61 | 159, 119 | 250, 378 | 55, 110 |

## Memory of a search

Parts alone were not enough. A scan has every part open whose times overlap, and each held a chunk of lines: 80 MB on
that sample, even with the strings copied out of the memory tables. The parts of a block now share 8 MiB of chunks.

A decoded block or part is held by a weak pointer. Searches that come together share it, and the next garbage collection
takes it. A cache with a limit was only reasoned about: it needs a size, and something to empty it after the conversion.

## Stray timestamps

An old directory has one range of time for each block. The first search that overlaps a range of over ten minutes reads
the block's headers, and its times only if a single batch is that wide. The block and its file then keep the real spans.
On `segment-v1-strays` the first search of an empty hour makes 5 reads, and the second none. Doing this at start, or at the
first write, was only reasoned about: 44,000 reads of a cold disk would hold up the node.

## The way back from rows to batches

`BenchmarkRepair`, 720,000 lines in merged segments, two cores of a busy machine, one run each. Times vary by 2x there.

| ns a line, to pull every batch | plain | container | untidy | real |
| --- | --- | --- | --- | --- |
| b2e3646 | 1,490 | 6,690 | 3,470 | 780 |
| the new engine at bd91122 | 3,290 | 5,420 | 17,700 | 4,650 |
| with reading ahead | 1,750 | 4,050 | 3,360 | 1,260 |

Each call made a pass over all rows (25% of the profile), and decoded blocks of text that the next call decoded again (29%).
A segment now rebuilds up to 65,536 lines for a reader that goes in order, and keeps them for 2 s. The last row also has
the changes to the file format that were made in between. One batch by itself still costs 0.7 to 7.6 ms, against 0.4 to 2.2 ms.

`BenchmarkRebuildBesideAStrayHost`, two alternating runs, in ms a segment:

| segments | 100 | 400 |
| --- | --- | --- |
| b2e3646 | 7.0, 8.6 | 31, 23 |
| now | 0.29, 0.22 | 0.53, 0.33 |

That gain comes from keeping several spans of time for each segment, and needed no change here.
