# A node can take over 1 GiB in a flood of writes

State: open

**Found by** the fault tool.

**How it showed.** Nodes peaked at 1,120 and 1,189 MiB in two overload scenes, and at 1.2 to 1.9 GB in bulk loads. None died.

**Cause.** A bulk load may hold a fifth of the node's memory limit, up to 600 MiB, and one more pile while it is sealed. The collector adds a quarter.
Whether that is what the two scenes met has not been looked into.

**What a fix needs.** One budget for all of a node's tables, piles and merges. It has not been tried. A lower `GOMEMLIMIT` shrinks the piles.

**Test.** `TestBulkLoadsKeepANodeUnderAGibibyte` in `internal/storage/store`. It counts what the piles may take, and does not replay the scenes.
