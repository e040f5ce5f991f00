# A given-up node is released with sound lines in a file that it had set aside

State: fixed

**Found by** an independent tester of the fixes to `accept-loss`, by reading.

**How it showed.** In a test, not on real processes. A given-up node returned with the last copy of a batch in a sound `*.seg.damaged` file. The members pulled to the end of its log before it had read that file, so control could retire it, and the node could then delete the file.

**Cause.** A pull that reached the end of a given-up node's log counted as having everything. But the node appends the batches of such files after it starts.

**Fix.** A given-up node marks its listings as not final until it has dealt with those files, and has synced what it took from them. The members pull again.

**Cost.** A node that keeps failing to read such a file, with an error that is not damage, stays given up until it can, or is removed. A file that is set aside while the node runs is still read again only after a restart.

**Test.** `TestAGivenUpNodeIsKeptUntilItsSetAsideFilesAreCopied` in `internal/replication/replica`.
