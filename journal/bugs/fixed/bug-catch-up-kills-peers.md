# A replica that catches up on large batches kills both of its peers

State: fixed

**Found by** an independent tester of the core.
**How it showed.** A paused node missed 300 tiny requests and then 550 large ones. When it asked for them, each peer in turn ran out of 1.5 GiB.
**Cause.** A reply should stop at 1 MiB, but a read guessed how many batches would fit from the mean of those before, and decoded them all before it looked at a size.
The second engine survived the first case, but had the same guess, and two more like it: in a segment's read-ahead, and in reloading a segment to rewrite it.
**Fix.** Rebuilding batches measures its memory as it goes, in chunks of rows from at most 64 batches. Past 64 MiB it starts again with fewer.
`Source.Batches` also stops once it has 16 MiB of payloads. Pulls, backups and rewrites all go through this.
**What failed or was guessed wrong.** A limit on payloads alone is not enough. They are compressed, so 1 MiB of lines can be 52 bytes.
**Cost.** None in `BenchmarkRepair`. Runs of over 64 batches are read in more, smaller steps.
**Test.** `TestLargeBatchesAreNotAllDecodedAtOnce` and `TestBatchesStopsAtItsLimit` in `internal/storage/segment/rebuild_test.go`.
