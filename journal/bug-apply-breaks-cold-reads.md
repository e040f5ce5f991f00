# An `apply` with an unchanged archive makes cold reads partial

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Three applies of a file that changed only a quota gave 10 partial searches and 348 downloads of 80 segments.

**Cause.** A file restates each of its entries, and a new revision of the archive makes every node start its archivers anew. That drops their caches and cancels their downloads.

**Fix.** An unchanged archive keeps its revision. It is still restated while control has recovered its state and some node is unheard, since the file must then outdo a change that only that node knows.

**What was rejected.** Having nodes compare URLs: `recover` restates the same URL to make them read it anew.

**Test.** `TestAFileRestatesAnUnchangedArchiveOnlyIfControlMayHaveMissedAChange` in `internal/cluster/control/same_archive_test.go`.
