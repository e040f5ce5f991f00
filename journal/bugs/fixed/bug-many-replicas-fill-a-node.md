# A node's memory grows with its replicas

State: fixed

**Found by** a review of [the bound on a node's memory](bug-node-passes-a-gibibyte.md), and then a load.

**How it showed.** Three nodes had 48 replicas each, 4 threads and `GOMEMLIMIT=3GiB`, and so aimed at 1 GiB. `load backfill` of 4.5 million container lines took them to between 1,486 and 1,560 MiB.

**Cause.** Each replica filled a whole table before sealing it, and nothing bounded their sum.

**Fix.** The active tables share the memory of 8 full ones for each GiB of the aim. The same load then took 563 to 585 MiB.

**Cost.** A node with more replicas than that seals smaller tables, so its lines may be merged once more. Other nodes are as before.

**What stays.** Segments' directories still grow with the history.

**Test.** `TestManyReplicasShareTheMemoryOfAFewTables` in `internal/storage/store`.
