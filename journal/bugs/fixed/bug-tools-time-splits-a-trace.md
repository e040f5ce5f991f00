# A stack trace is split where a tool has put its time before each line

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** In the output of `docker logs -t` or `kubectl logs --timestamps`, each line of a stack trace was stored by itself.

**Cause.** A line that starts with a time always started an event.

**Options.** Taking the time off, as for a runtime's envelope, was rejected by reasoning: programs write the same spelling themselves, and their messages would lose it.

**Fix.** If a line has the same prefix as the event's first, with a time within a second of the line before, the text behind the prefix decides (`ship/parse/prefix.go`). A prefix is a time with any names around it, or a container's name.
A stack trace continues the event. So does any line that starts none, if the first has a second time behind a runtime's. The stored text keeps every prefix.

**What failed.** The first version joined lines that were apart. It took a tab after the time for an indent, so it merged the lines of tab-separated logs, such as AWS Lambda's. And it took any time of 28 bytes for a runtime's, such as one with milliseconds and an offset.

**Other containers' lines** in the midst of an event are moved behind it (`ship/parse/interleaved.go`). Waiting for the event's next line was rejected by reasoning: a quiet container would hold up all the others.
So an event is split where a read ends, or where events have overlapped for 256 KiB. Of 14,910 events of three containers that took turns at random, under 3% were split, and no line was lost.
A notice counts the frames that start an event. It cannot see a split before any other line, which may as well be an event of its own.

**Tests.** `TestATraceIsOneEventBehindAToolsPrefix`, `TestAContainersTraceIsOneEventAmongOthersLines`, `TestColumnsAfterATimeAreNoIndent` and `TestLinesWithTheirOwnTimesStayApart` in `internal/write/ship/parse`.
