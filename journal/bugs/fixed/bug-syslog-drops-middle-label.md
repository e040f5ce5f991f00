# Syslog loses the second of three words before a time

State: fixed

**Found by** an independent test of parsing.

**How it showed.** Nothing found `88-4123` in `<11>booking: 88-4123: slot: TIME: already taken`.

**Cause.** The words were read as a device's header, which has room for a host and a program. The third replaced the second.

**Fix.** Three labels with no counter among them are not a header, so the whole text is the message.

**Cost.** None known.

**Test.** `TestThreeWordsBeforeATimeAreText` in `internal/write/intake/syslog`.
