# A retry of a request that an earlier release misread, or gave no key, can bring back a deleted line

State: undecidable

**Found by** the author of the fix for [keyed retries that cross an upgrade](../fixed/bug-retry-across-upgrade-undoes-delete.md).

**How it shows.** An earlier release saves a request. After the upgrade some of its lines are deleted, and then the request is sent again. If the two releases find other lines or times in it, or the earlier one drew its IDs at random, the lines come back under new IDs.

**The two histories.** In both, a delete has removed a line, and then a request arrives that has a line with that text, and batch IDs that the cluster has never seen.

1. It is the late retry of the request whose line was deleted. The line should stay away.
2. It is a new request, such as a corrected import. The line must be stored, since it is acknowledged.

Nothing that is stored links the old IDs to the request. Release 0.1.0 drew some at random, and the others follow only from running that release's faulty reader.

**Safe behaviour.** The line is kept, like any that is sent anew after a delete. Let retries finish, and run the delete again.

**What failed.** Keeping the faulty readers, and running them after any delete, covered some such requests. It needed one reader for each release, and had bugs of its own. [It was removed](../../ingest/one-reading.md).
Refusing the retry [stopped `ship` for good](../fixed/bug-retry-across-upgrade-undoes-delete.md), and would lose the lines that the first try had skipped.

**Test.** `TestARequestThatIsReadAnewIsStoredWholeUnderNewIDs` in `internal/write/intake`.
