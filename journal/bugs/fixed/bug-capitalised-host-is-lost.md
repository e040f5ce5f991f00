# A syslog file's lines lose a host whose name has a capital

State: fixed

**Found by** an independent tester of the parser, in an unreleased fix for [first words](bug-first-word-is-the-host.md).

**How it showed.** In rsyslog's default format, `2027-01-08T01:00:00.123456+00:00 Mail dovecot: …` took the host that `ship` adds. So did 6 of that file's 8 lines.

**Cause.** A capitalised word counted as prose after any RFC 3339 time.

**Fix.** It is a host again after a numeric offset with whole seconds or microseconds, which is how syslog daemons spell a time.

**Cost.** [Prose after such a time](../undecidable/bug-host-and-first-word-look-alike.md) names a host, as it did in a6ec326.

**Test.** `TestAMessagesFirstWordIsNoHost` in `internal/write/intake/normal`.
