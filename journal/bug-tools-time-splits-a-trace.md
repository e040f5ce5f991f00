# A stack trace is split where a tool has put its time before each line

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** In the output of `docker logs -t` or `kubectl logs --timestamps`, each line of a stack trace was stored by itself.

**Cause.** A line that starts with a time always started an event.

**Options.** Taking the time off, as for a runtime's envelope, was rejected by reasoning: programs write the same spelling themselves, and their messages would lose it.

**Fix.** If a line has the same prefix as the event's first, with a time within a second of the line before, the text behind the prefix decides (`ship/parse/prefix.go`). A prefix is a time with any names around it, or a container's name.
A stack trace continues the event. So does any line that starts none, if the first has a second time behind a runtime's. The stored text keeps every prefix.

**Limit.** Another container's line in the midst of a trace still ends it.

**Tests.** `TestATraceIsOneEventBehindAToolsPrefix` and `TestLinesWithTheirOwnTimesStayApart` in `internal/write/ship/parse`.
