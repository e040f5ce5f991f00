# One metric by a long made label kills every node

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** A LogQL metric went by a label of 640 kB that `label_format` made, on 30,000 short lines. Hedges took it to all three nodes, and each passed 2 GiB.

**Cause.** A step took 4,096 rows, by their stored size, and kept each row's made value.

**Fix.** The stages stop after the row that fills the step, as in [the error loop](bug-error-loop-statistics-kill-all-nodes.md). No estimate from stored lines could have served.

**Cost.** None for usual labels.

**Test.** `TestAStepEndsByTheBytesThatItMakes` in `storage/segment`.
