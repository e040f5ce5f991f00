# `values(message)` over large lines kills every node

State: fixed

**Found by** an independent test of statistics at their limits.

**How it showed.** Over stack traces of 0.8 MB, 16 such queries at once, or one with 16 such functions, ran all three nodes out of memory.

**Cause.** A job over its share gives up cells, but never its last, and that one held 101 whole values for each function. It was then encoded before its size was looked at.

**Fix.** A job whose one cell, or whose diverted batches, outgrow its share needs one of two permits, and otherwise drops its work and waits. A cell is refused as soon as it passes 96 MiB, and before it is encoded if no frame can carry it.

**Cost.** Such queries take turns. One whose lists pass 96 MiB on the way is refused, even if shorter values would later have displaced them.

**Test.** `TestJobsWhoseOneCellOutgrowsItsShareTakeTurns` and `TestACellThatNoPageCanCarryIsRefusedAsItGrows` in `read/serve`.

**Not chosen.** Refusing a cell once it outgrows its share would make a query's 400 depend on what others are asking.
