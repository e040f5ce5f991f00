# Lines from a host named `pm-web1` are stored 12 hours ahead

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** Every morning, syslog from `pm-web1` was stored under the host `-web1`, 12 hours ahead, so a complete search of the last 30 minutes lacked it.

**Cause.** The reader of times took " pm" for the half of the day unless a letter or a digit came next. Looking for the same mistake found it for zones too: `MSK-FW01` moved a line by three hours.

**Fix.** Neither word counts if `-`, `.` or `_` and more of a name follow it. An offset of four digits, as in `PM-05:00`, is no name.

**Cost.** None. A host whose whole name is `pm` or `EST` still reads as part of the time, since devices do write that.

**Test.** `TestMessages` in `internal/write/intake/syslog`.
