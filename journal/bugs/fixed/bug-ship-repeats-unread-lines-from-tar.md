# `ship` repeats lines from a tar archive of generations that stay

State: fixed

**Found by** a test of the real programs with logrotate, whose `lastaction` packed the `olddir` into one archive there. `ship` was given that directory too.

**How it showed.** Three rotations of two logs repeated 30 lines of 82: all that had not been read before each rotation.

**Cause.** A member is skipped as far as a cursor has passed its text. The archive was judged as soon as it was found, before the generations had been read on. Its first member could also be passed in part by the rule for plain copies, and was then not judged at all.

**Fix.** An archive waits for the open files that start as a dated member does, each until it has no more to give or has passed the member's length. It is then judged again. The rule for plain copies leaves archives alone.

**Cost.** Such an archive is unpacked once more, and starts a poll later.

**Test.** `TestAnArchiveOfUnreadGenerationsRepeatsNoLine` in `internal/write/ship`.

**Since replaced.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) deleted this fix. Such an archive is now left unread, with a notice, and `tar_test.go` has the tests.
