# `ship` sends every file of a tar archive that starts with its log

State: fixed

**Found by** a test of the real programs.

**How it showed.** After `tar czf logs.tgz *.log` and a truncation, `ship access.log` sent `payments.log` too. `ship '*.log'` repeated every member but the first, and so did an archive that was made again. An unseen `a.log.1.zip` was skipped in silence.

**Cause.** The archive inherited its first member's cursor, and all that followed passed for that log's rest.

**Fix of the repeats.** Each member is judged alone, by how much of it a checksum shows to be sent. That costs one more unpacking of each new or changed tar archive. A generation in a format that `ship` cannot read gets a notice.

**Failed attempt.** Members whose names were not asked for were skipped. A test of the real programs lost lines that way: of a log in a directory for each day, under a working name, or named by the next command. A name does not prove that a member is unwanted, and the archive's one cursor keeps no record of what it passed unsent. A fix needs such a record for each member.

**Why no rule on the files is safe.** `payments.log`, packed beside `access.log` and emptied with it, leaves the same files as an unseen copy of `access.log` under a working name. Any rule that skips the first loses the second. A record of skipped members saves those lines only if somebody names the archive before it is deleted, so it was not built.

**Fix.** [The rule for tar archives](../../ingest/ship-guesses-less.md#tar-archives) stops choosing between the leak and the loss. The archive is left unread and named in a notice, and the run exits 1. `cat *.log | gzip` has no members, and [remains](../undecidable/bug-ship-cannot-tell-some-strangers.md).

**Tests.** `TestALogThatIsRotatedIntoATarArchiveWaitsToBeUnpacked` and `TestAFollowedLogsTarArchivesAreLeftUnread` in `internal/write/ship`.
