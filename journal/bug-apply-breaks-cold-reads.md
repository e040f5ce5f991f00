# An `apply` with an unchanged archive makes cold reads partial

State: open

**Found by** an independent tester of the core.

**How it shows.** Three applies of a file that changed only a quota gave 10 partial searches and 348 downloads of 80 segments.

**Cause.** A file restates each of its entries, and a new revision of the archive makes every node start its archivers anew. That drops their caches and cancels their downloads.

**What was tried.** Leaving an unchanged archive its revision. An independent test showed that the repeat of an unconfirmed `apply` then changed nothing, so it succeeded without the nodes, and the setting was lost with control's disks. Nor could the file outdo a change that control had forgotten. That was reverted.

**Why it is left.** Nodes cannot just compare URLs: `recover` restates the same URL to make them read it anew. A fix needs a signal for that, apart from the entry's revision.

**Test.** `TestAnUnchangedArchiveIsNotReadAnew` in `cluster/control` is expected to fail.
