# `ship` repeats a generation if its directory is copied between two unseen rotations

State: undecidable

**Found by** an independent tester of `ship`. It is the cost of [an earlier fix](../fixed/bug-ship-skips-banners-in-renamed-directory.md). Commit a6ec326 stored each of these lines once.

**How it shows.** Between two looks, a log whose lines have no times is rotated, its directory is replaced by a copy that `cp -a` made, and the log is written to and rotated again. 4,000 lines were stored for 3,000, with a notice.
With timed lines, or without the second rotation, each is stored once.

The tester also saw timed lines repeated with no notice, under `--follow 'app.log*'`, with rotation that appends to one `.gz` and two copies of the directory: 97 and 54 lines in two random histories, where a6ec326 repeated 58 and 24. And with logrotate's `copy`, untimed lines, `--follow` and two renamings of the directory, a copy was repeated, with a notice. These two have no test, and their causes were not traced.
A later tester replaced the directory twice by `cp -r`, with one rotation between, and a generation of under 8 timed lines was repeated, with a notice: 16 lines for 12, where a6ec326 stored 12. That has no test of its own either.

**Cause.** The copy loses its kept time once it is written to. `hasSameLines` in `orphans.go` then has only the text to go by, as in [the cases that cannot be told apart](bug-ship-cannot-tell-some-copies.md).

**What failed.** Going by the text alone, as a6ec326 did, lost generations that held only a banner. A loss is worse than a repeat, so that fix was kept.

**Why it cannot be decided.** Once the copy has been written to and rotated, these leave the same files:

| new lines | a repeat |
| --- | --- |
| the new directory's log is empty, and the job says `a` there again, and then `b` | the log is copied with `a` in it, and the job says `b` |

**Safe behaviour.** [Dated text](../../ingest/ship-dated-text.md) is stored once. Other text is sent, with a notice. The tester's three histories with no test were not run again.

**Test.** `TestACopyIsSkippedIfDatedAndOtherwiseSentWithANotice` in `internal/write/ship`.
