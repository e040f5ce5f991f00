# A message's first word becomes the line's host

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `2027-01-08T00:36:39.123Z Connection refused: db-1:5432` was stored with `host=Connection` and `app=refused`, in place of the host that `ship` adds. A complete search by host had 2 of 5 lines.

**Cause.** Any two words after an RFC 3339 time, the second ending in a colon, were taken for a syslog file's host and tag.

**Fix.** They are prose if the first has only letters, there is no process ID or usual program, and either the time ends in `Z` or the word starts with its only capital and the time is not [spelt as syslog daemons do](bug-capitalised-host-is-lost.md). No time changes.

**Limits.** [One line cannot always show it](../undecidable/bug-host-and-first-word-look-alike.md).

**Test.** `TestAMessagesFirstWordIsNoHost` in `internal/write/intake/normal`.
