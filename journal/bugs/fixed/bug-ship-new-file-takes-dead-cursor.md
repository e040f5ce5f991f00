# `ship` skips a new file's first lines if a deleted file had the same

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A nightly job wrote the same two lines as the night before, and they were not sent. On a reused inode, the rest was filed under the
old name.

**Cause.** A new file got any idle cursor whose bytes it started with.

**Fix.** Equal bytes are not enough. The new file must have the old one's time of modification, or have been born before the old one was deleted.
Failing both, the lines must carry their own times, or be over 64 KiB and have grown. If ship saw the name stand empty, only the files' times count.
Otherwise it sends the file, and says so.

That can repeat a short log without times that rsync replaces while ship is stopped. The repeat is unavoidable: a job that deletes its log and says
the same again leaves the same bytes, name and kind of inode, and skipping would lose its lines.

**Cost.** The repeat above.

**Test.** `TestAJobThatSaysTheSameAgainIsSentAgain`, `TestABannerWithADateIsSentAgain` in `internal/write/ship`.
