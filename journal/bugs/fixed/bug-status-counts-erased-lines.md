# The status counts lines that have been erased

State: fixed

**Found by** comparing `status` with a count, after a delete: 461,376 lines against 458,398.

**Cause.** An erased line keeps its row, as a tombstone, until its batch expires. The status summed rows.

**Options.** Subtracting each delete's own count would go wrong once those lines expire, and knows no datasets. A real count for each status would make it a search of all history. A number in each segment's footer needs a new format.

**Fix.** In a cluster that has had a delete, a node counts each file's listed and erased rows once, and again only after a delete that touches the file. It reads for at most 100 ms a store between heartbeats, so the figure settles soon after a start.

The archive's own total had the same fault, and said 300,044 after 3,030 had been erased. It now subtracts the erased rows that its catalog lists, as the count of cold lines already did.

**Limit.** The archive's figures fall only once it has erased the lines. The metric `lines` of a node counts rows.

**Test.** `TestADeleteCoversEveryTimestampOrSaysWhatItSpares` and `TestColdLinesAreReadOnce` in `internal/server/gateway`.
