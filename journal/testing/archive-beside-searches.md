# What the archive costs the main job

**Decision.** A builder keeps its files in chunks that never move. That took the job's p99 during an upload from about 240 ms to 32.

## How we knew

[The first measurement](../cluster/archive-at-size.md#cpu) shared three cores, and its noise hid this. `tools/load/pinned` then ran with TLS, 3.6 million lines a shard and 60 senders.
One side had one dataset and no archive. The other had 50 datasets, a role that lists them, and an archive in a directory, whose history was uploaded during the first step.
The sides took turns, three times. Every job was complete, and no sampled answer was wrong. Cells are p99s in ms.

| lines, jobs a second | no archive | uploading history: a growing buffer | chunks |
| --- | --- | --- | --- |
| plain, 50 | 18, 14, 12 | 28, 125, 33 | 19, 17, 19 |
| container, 50 | 21, 17, 17 | 227, 241, 299 | 29, 32, 37 |
| container, 300 | 20, 18, 18 | 426, 128, 209 | 38, 46, 45 |

The buffer's build also lacked other changes, which are worth about 3 ms. By itself, on a smaller shard, this one took the p99 from 89 and 61 ms to 28.

| with chunks | no archive | archive on | no archive | store down |
| --- | --- | --- | --- | --- |
| plain, 50 | 14.7, 11.9, 12.4 | 12.0, 13.0, 13.2 | 13.9, 12.6, 12.8 | 12.1, 13.6, 14.1 |
| container, 50 | 16.7, 16.0, 14.8 | 16.3, 18.8, 18.5 | 16.9, 14.6, 16.6 | 15.2, 18.4, 18.3 |
| container, 300 | 21.5, 16.3, 18.1 | 16.5, 19.7, 21.2 | 23.7, 18.5, 18.3 | 18.6, 18.0, 25.9 |

## The cause

We guessed that builders did not give way to searches. They did. The trace put most of the slow jobs' time under `network`, so the whole process was standing still.
Timing the stretches between a builder's pauses found some of up to 336 ms, inside one write: its `bytes.Buffer` was doubling. The runtime cannot interrupt a copy, and a collection waits for every goroutine.

| option | why not |
| --- | --- |
| a buffer of the expected size | a wrong guess brings the copy back, and a safe one wastes memory near the node's bound |
| a temporary file | it needs room on a disk that may be full, which is when uploads matter most |
| **chunks of 256 KiB, joined with pauses for the upload** | |

## What is left

With 50 datasets in three retentions, a node spent about 40 s on a shard's 30 minutes. That is over three times the benchmark's cost for one dataset, and a third of it is spelling values for excerpts.
So a node builds for about 2% of the time, and in a large fleet some always do. No fleet has been run with an archive.
