# A restored virtual machine that goes on working hides the lines that it lost

State: fixed

**Found by** the simulation.

**How it showed.** A node is put back with its memory, and takes over 4,096 batches, or takes some and restarts, before a mark reaches it. The mark
then passed, and searches were complete without the lost lines while their other holder was away.

**Cause.** A replica remembered the hashes of only its last 4,096 batches, and only in memory. It passed any mark that it could not compare.
The same mistake was in two more places. A mark from before a replica's last 64 starts always passed. And a peer that held a mark dropped it for a
later one of the same run, which the restored process itself supplied.

**Fix.** The log stores each batch's hash, its *tag*, through seals, merges and rewrites. A replica reads the tag for an old mark, and until then confirms
nothing, answers no peer and passes no search. If the read fails, it refuses. A peer keeps the first 32 marks that later ones displace until it has shown them.

**What failed or was guessed wrong.** These were only reasoned about:

- A new proof for each mark that is too old. An idle gateway's marks are old in a healthy shard, so one dead node would stop searches.
- Comparing only the batch's ID, which the log had already. A restored process can fetch the marked batch into the same place, and lack another.

**Left.** A mark passes [once the batch in its position has expired](bug-mark-on-an-expired-position.md). The lost lines are then about as old as the retention.

**Cost.** 4 bytes for each batch in a segment, and about 6 in the log. One read of a batch's header for each old mark, which a search may wait for.
Pulls and barriers carry up to 32 more marks while a shard takes writes.

**Test.** `TestRevertedMemoryThatOutrunsItsMarkGivesNoWrongAnswer` and the others in `internal/replication/replica/old_marks_test.go`.

**Ingest, before and after.** These cover this fix together with the others between c138a26 and 5123975, which touch the gateway's marks, confirmations, `_bulk` and HTTP/2.
Each commit ran `GOMAXPROCS=8 go run ./tools/bench --targets protocols --shape plain --scale 0.25` three times, in turn, on a quiet 32-core AMD EPYC.

| CPU-µs a line | before | after |
| --- | --- | --- |
| JSON lines | 20.7, 15.1, 15.0 | 15.4, 14.2, 14.2 |
| `_bulk` | 17.4, 15.2, 15.9 | 15.5, 15.9, 14.3 |
| OTLP over gRPC | 16.2, 15.5, 15.4 | 17.2, 16.8, 15.4 |
| syslog | 11.9, 11.8, 11.4 | 12.2, 12.3, 10.9 |
| all nine protocols: CPU-seconds for the run | 115, 107, 107 | 110, 110, 103 |
| the same: seconds of wall time | 65.9, 68.0, 65.5 | 67.6, 70.6, 69.3 |
