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
