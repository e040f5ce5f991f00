# An old generation hides the loss of a log that `ship` saw empty

State: fixed

**Found by** a reading of [the fix for compressed empty logs](bug-ship-reports-loss-of-empty-generation.md), and then a test of the real programs.

**How it showed.** A log was copied or compressed while it was empty, and `ship` ran. The log then got 5 lines, and was deleted or moved out of sight. The next run exited 0 and said nothing. Without the old generation it exits 1.

**Cause.** An empty log leaves no text to know its copy by, so any generation from after its cursor was made stood for it, however long the log had lived on.

**Fix.** The cursor records the latest generation that was seen beside the empty log. Only a later one stands for it.

**What is left.** If the archive, the lines and the deletion all come between two looks, the files are those of `gzip <a.log >a.log.1.gz; rm a.log`, which loses nothing. [Such lines leave no trace](../undecidable/bug-ship-cannot-see-unread-lines.md).

**Test.** `TestAGenerationThatAnEmptyLogHasOutlivedHidesNoLoss` in `internal/write/ship`.
