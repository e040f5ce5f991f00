# `ship` tears the last line off its event if a file has no last newline

State: fixed

**Found by** an independent tester of how files are read.

**How it showed.** An export from Python's `json.dump(indent=2)` gave none of its records: the document became one line of text, and `}` another. A trace lost its last line to a line with no level. With a last newline, or through a pipe, both were right.

**Cause.** At a file's end, `ship` first released the open event as it does when a writer pauses, and only then decided that the unended line was whole.
The test of files saved with no last newline called only the parser.

**Fix.** The event is held until that is decided, if it is decided within seconds.

**Cost.** None. With `--follow`, a live file's unended line may wait for hours, so the event before it is still sent without it.

**Test.** `TestALastLineWithNoNewlineStaysInItsEvent` in `internal/write/ship`.
