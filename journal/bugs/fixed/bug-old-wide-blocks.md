# With no fault at all, an error loop of wide lines made every replica set a segment aside

State: fixed

**Found by** an independent tester of writes.

**How it showed.** Release 0.1.0 sealed 33,000 repeats of a wide line, and one variant of it, into a block that its own reader refused. After a
restart all three replicas renamed the segment to `*.seg.damaged`, with other senders' lines in it, and the shard was stranded.

**Cause.** The writer sized a block by its inputs, and the reader refused over 64 MiB of planes. The second engine no longer writes such blocks,
but its reader of old ones had the same limit, it never looked at a file that had been set aside, and its scrub removed such a file within a day.

**Fix.** The reader of old blocks has no limit on a block: it decodes a window of batches at a time, in 16 MiB. After each start a replica
verifies its set-aside files, and appends the unexpired batches that it lacks. If every position of its log is then accounted for, it is no longer
lost, so a stranded shard mends with no operator. The scrub removes a set-aside file only once it lists no batch that the store lacks.

**What failed or was guessed wrong.** Putting the file back in its place is simpler, and wrong: some of its batches may have been pulled again,
and peers' cursors have passed its positions. A replica whose older segments have expired cannot tell that gap from a loss. It gets its
lines back too, but its shard needs `accept-loss`, and earlier searches stay marked partial.

**Cost.** A start reads every set-aside file once, in the background. A damaged file whose batches never return stays until they expire.

**Test.** `TestAnOversizedOldBlockIsReadWhole` in `internal/storage/segment/old_test.go`, on a file that 0.1.0 wrote and cannot read;
`internal/storage/store/set_aside_test.go`; `TestSoundSegmentsThatAllSetAsideComeBack` in `internal/replication/replica/set_aside_test.go`.
