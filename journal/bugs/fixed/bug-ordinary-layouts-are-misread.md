# Ordinary layouts get a wrong level, lose their pairs, or get no status

State: fixed

**Found by** an independent tester of the parser.

| how it showed | cause | fix |
| --- | --- | --- |
| `[trace:abc] ERROR` had the level `trace` | a bracket's first word counted as leading the line | it gives way to a level straight after the brackets |
| `ts=… msg=card declined level=error` had no level, and a bare key hid the pairs after it | nothing was read after two leading pairs | the rest is read for a level and pairs, which displace nothing |
| access lines with a quoted or earlier status, tabs, a last JSON object, or columns between bars had no `status` | each fell outside the one layout that was read | each is read |
| Python's `{"level":40,"lineno":3,"msg":…}` became `warn` | `msg` alone meant pino's scale | `lineno` or `funcName` beside it means Python's |
| the order of a file did not settle autumn's repeated hour in a record's message | that time was not kept as the previous line's | it is kept |

**Limits.** Where numbers like a status stand both before and after a request, the one after it is the status. The line cannot show otherwise.

**Cost.** A line whose time stands in a later column gives that time only if it has fields. So one whose request is now read may gain a time, and with it other batch IDs. See [what that means for a retry](../undecidable/bug-misread-request-undoes-delete.md).

**What the first fix broke.** An independent tester found four kinds of line that had been read rightly, and each rule was narrowed. pino's lines with a `lineno` took Python's scale; a Python record with no other sign is therefore still read on pino's. `[error 1234] TRACE /x` lost its level.
Any column of three digits before `GET /cart returned 200` became the status. And `[trace:abc]  INFO`, with two spaces, no longer began an event. [Two more](bug-level-from-a-message-word.md) were mended later.
The second fix took `pathname` for a sign of Python. Another tester pointed out that it is JavaScript's name for a URL's path, so only `lineno` with `funcName` counts. A request in a column now needs its path in quotes.

**Test.** `TestALevelOutranksABracketsFirstWord`, `TestWhatFollowsLeadingPairs`, `TestAccessLayouts` and `TestPythonsLevelNumbers` in `internal/write/intake/normal`, and `TestOrderSettlesTheAutumnHourInARecordsMessage` in `internal/write/ship/parse`.
