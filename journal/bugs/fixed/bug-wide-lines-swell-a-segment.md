# A few wide lines made all three replicas run out of memory, again at every start

State: fixed

**Found by** an independent tester of writes, in the first engine. Reading the second found three more cases.

**How it showed.** One line among 15,000 wide ones swelled a table of 4 MiB to 750 MB as it was sealed. Under 1.5 GiB all three
nodes died, and died again at each start, since the table was in their logs.

**Cause.** Sealing and merging were sized by their inputs, in which a repeated value takes no room. The second engine did the same
for a long field value that many lines share. It was copied for each line if its field lost its column in a merge, or if most other
rare values differed. And each batch kept its own copy in memory and in the log, which did not count towards a full table.

A tester of restores also killed all three nodes with 430,000 lines of 300 small fields, each of which took 24 bytes as it lost its column.

**Fix.** The writer measures what moving fields adds. Past 96 MiB the fields keep their columns, or else the tables are written apart.
So they are if the index of their words passes 256 MiB, as base64 can.
Rare values are repeated only if that adds little. A table is also full at 24 MiB of batches.

Every new segment is now read back before its source goes: its checksums, and a hash of every batch and line against the source's.
If that fails, or the writer panics, the log or the earlier segments stay, and the error is logged.

**Cost.** Reading back adds to the processor time of each seal, merge and conversion. Sealing went from 1,290, 1,194 and 1,239 ns a line at 4ed6b19 to 1,798, 1,920 and 1,815 at d72d8da,
in alternating runs of `go test ./internal/storage/store -run '^$' -bench BuildOrCopy -benchtime 3x -cpu 2` on a quiet 32-core AMD EPYC. Appending was 911 to 973 before, and 939 to 1,038 after. A segment's directory has one more field.

**Test.** `internal/storage/segment/growth_test.go` and `internal/storage/store/read_back_test.go`.
