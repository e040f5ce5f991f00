# One log file is the store's only commit point

**Decision.** One log file is a store's only commit point.

## The problem

A replica stores three things that must agree after any crash: its batches, its list of segments, and its
record, whose cursors say "I hold all of that peer's log up to here". A cursor that outlives its batches is a
silent wrong answer, since the replica never asks for them again. A failed `fsync` adds a second trap: Linux
may mark the lost pages clean, so that the next `fsync` succeeds and the data still reads back until the power goes.

## Options

**A manifest, a state file and numbered log files**, the usual layout. Rejected on paper. Every pair of files needs
an ordering rule, and replay has to decide which old log files a rewritten one supersedes after positions were reused.

**One file for all three** (6218641). Any prefix of it is a state that the store once had. The file is replaced,
by rename, with one written from memory, and that single routine serves three needs: dropping sealed batches,
recovering from a failed write, and making what was replayed at start really durable. It runs when four fifths of the
log are dead, so it adds at most a quarter to what the log writes.

The price is that one bad sector can take the manifest. Segments describe their own positions, so the store
salvages them. That is sound only if no segment on disk disagrees with the log about a position, which gave two
rules that were not obvious at first: sync the log before sealing, and set a damaged file aside *before* committing
its removal. Otherwise a later salvage could bring it back beside fresh copies of its batches, and count them twice.
A third came from reading the replica's use of its record: if salvaged segments reach past the readable log, the
record may lack an incarnation that wrote them, so it is dropped.

## Damage stops the store

The first sketch dropped a bad segment at once and told the replica by callback. A search that had passed its barrier
could then take a snapshot with a hole in it. Now a damaged store refuses everything until the replica calls `Discard`
with reset cursors, and a search takes its snapshot in the same step as its verdict.

## Zeros ahead of the log

A sync that does not grow the file skips the file system's journal. Preallocating whole logs would take 7 GB for 1,800
replicas at 4 MB each, so the log lays down at most 256 KiB of zeros ahead of itself, starting from 4 KiB. 1,800 empty
replicas take 22 MB with their nodes' other files.

`BenchmarkAppend`, ext4, a busy machine, three alternating runs, µs a durable record:

| Record | No zeros | Up to 256 KiB | Up to 1 MiB, for records up to 512 KiB |
| --- | --- | --- | --- |
| 512 B | 199 to 214 | 116 to 157 | |
| 4 KiB | 314 to 424 | 126 to 151 | |
| 16 KiB | 354 to 549 | 162 to 254 | 187 to 246 |
| 64 KiB | 544 to 718 | not padded | 474 to 527 |
| 256 KiB | 1,161 to 1,230 | not padded | 1,283 to 1,364 |

CPU time fell with latency, by about half at 4 and 16 KiB. The larger padding helped at 64 KiB, hurt at 256 KiB, and
quadruples the space, so records over 32 KiB get none. The variants differ from 4a627f3's parent only in `wal.go`'s
padding. The same runs showed a new buffer being allocated for each large record (fixed in 4a627f3).

## What tests it

The power is cut before every file operation of a workload that seals, merges and reopens: with nothing unsynced
kept, with random sectors and names kept, and as a killed process whose machine then loses power. Half of the runs also
fail one operation in ten. A three-node cluster on a 48 MB tmpfs, filled from outside and then by ingest, refused writes,
answered completely, and took writes again 0.2 s after there was room.

An export of a store's files for backup was built (6218641) and removed (523ec20), because backups are taken by batch.

## When the work is done early or late

A node that takes five searches a second or more also joins its newest small segments early, and indexes their free text in full. In a rush of searches, a seal may be put off for 3 s, and [merges wait](../../docs/overload.md#a-node).
