# An address with a port or a full stop, after a syslog clock, is read as the year 2001

State: fixed

**Found by** an independent tester of [the fix for hosts that are addresses](bug-ipv6-host-is-a-year.md).

**How it showed.** `Jan  6 10:00:00 2001:db8::1:51400 connected` was stored in 2001, so a complete search of the last 30 minutes lacked it. So were `2001:db8::17.`, `2001:db8::17.51400` and `2001:db8::17:sshd`.

**Cause.** That fix asked whether the whole word parses as an address. Logs put ports, names and punctuation straight after one.

**Fix.** Only the word's start counts. 2001, 2002 and 2003 are no year if a group of hexadecimal digits and another colon follow, or `::` and no word.

**Cost.** A line of one of those three years that goes on as `2002:4711:up` does is given the nearest year.

**Test.** `TestAYearMayComeBeforeAColon` in `internal/write/intake/stamp`.
