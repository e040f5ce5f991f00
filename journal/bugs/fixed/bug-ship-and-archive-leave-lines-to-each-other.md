# `ship` skips unread lines that a log and a tar archive both have

State: fixed

**Found by** a reading of the code while fixing [a repeat](bug-ship-repeats-unread-lines-from-tar.md), and then a test of the real programs. 0.3.2 has it.

**How it showed.** After `tar czf a.log.1.gz a.log b.log`, a first `ship 'a.log*'` stored 20 lines of 40, none of them from `a.log`, and exited 0. So did an unseen log in a renamed directory, whose archive was in the new one.

**Cause.** The log's cursor passed its unread text, since the archive would send it. The archive then took that cursor's checksum for proof that its member was sent.

**Fix.** No plain file leaves its start to an archive that has not begun. It is read first, and the archive skips what was really sent.

**Tests.** `TestALogAndAnArchiveThatStartsWithItAreSentOnce` and `TestARenamedDirectorysUnseenLogAndItsArchiveAreSentOnce` in `internal/write/ship`.

**Since replaced.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) deleted this fix. Such an archive is now left unread, with a notice, and `tar_test.go` has the tests.
