# A count of hot lines waits for the archive's store

State: fixed

**Found by** an independent check of clients' records.

**How it showed.** An outage had diverted batches that held recent lines, and one from last week. While the store hung, the first count of the last seconds was partial.

**Cause.** A batch's home looked for it in the archive by its earliest line alone.

**Fix.** A batch goes cold whole, so one with a line in a hot range is not looked for there. Batches that the gateway already knew were treated so before.

**Cost.** None.

**Test.** `TestACountOfHotLinesLooksForNoBatchInTheArchive` in `internal/cluster/archive`.
