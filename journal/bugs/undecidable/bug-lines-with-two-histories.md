# Some lines' times and bounds cannot be known

State: undecidable

**Found by** a review of what earlier fixes left open.

In each row, both histories give the same bytes and times of files. The first is assumed.

| assumed | also possible |
| --- | --- |
| [A message that starts with a past date](../fixed/bug-message-dates-its-neighbours.md) is a backlog's | it is new, and about that date |
| [The only date of an object or of some pairs](../fixed/bug-date-in-a-value-moves-a-line.md) is when the line was logged | it is a booking's |
| [A backlog's line with an unreadable time](../fixed/bug-lines-keep-a-banners-time.md) is as old as the line before | it is much later |
| A time in autumn's repeated hour [follows from its order](../fixed/bug-ship-stores-second-pass-early.md), or [its file's birth](../fixed/bug-ship-moves-a-copy-to-the-second-pass.md) | it is of the other pass |
| [A short number](../fixed/bug-duration-beats-observed-time.md) beside a collector's time is a duration | it is an old time |
| [A date in a wrapped record's message](../fixed/bug-wrapped-message-is-not-read.md) is less sure than the collector's | the collector replays an old file |
| A time at the start of a syslog message [begins its header](../fixed/bug-python-syslog-loses-first-word.md), and [`pm` belongs to it](../fixed/bug-host-named-pm.md) | they are the program's words, or a host |
| [A closed file's last line](../fixed/bug-ship-cuts-line-being-written.md), or that of [a pipe with no visible holder](../fixed/bug-other-ship-ends-a-spool.md), has ended | more of it follows |
| [A connection's first newline](../fixed/bug-python-syslog-is-glued.md) ends a message | a NUL will |

**Safe behaviour.** No text is dropped, and no line waits for evidence that may never come. Each linked entry names its tests.
