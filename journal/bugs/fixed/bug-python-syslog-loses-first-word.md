# Python's `SysLogHandler` loses its message's first word to the host

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** With the format `%(asctime)s %(message)s`, "payment failed" was stored as "failed", from the host `payment`. With a level after the time, every host was `ERROR` or `INFO`.

**Cause.** Any spelling of a time began an RFC 3164 header, and the word after it was the host.

**Fix.** A time with a space before its clock and a comma in it is the program's own, so the message is kept whole and takes its arrival. Without the comma the time serves, since some devices write it so,
but the next word leaves the text only if `APP[PID]:` follows. Otherwise it is also the host if it starts with a letter and has a digit. A level in capitals is never a host.

**Cost.** A device that writes such a time, with no digit in its name and no process ID, is filed under its address. Its name stays in the message. A program that writes RFC 3164's or RFC 3339's own time before its text cannot be told from a header.

**Test.** `TestMessages` in `internal/write/intake/syslog`.
