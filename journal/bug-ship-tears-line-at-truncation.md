# `ship` stores a line as two at every `copytruncate` of a buffered log

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A program flushed its log in full buffers, so each copy ended inside a line. The two parts were stored as lines, and a search by the line's fields found nothing.

**Cause.** Only a container's records were carried from one generation to the next.

**Fix.** The end of a copy waits while the emptied log has a writer, and moves to the next generation's cursor if no byte can be missing between them. Either the writer
has kept its place, and its zeros are as long as the copy, or the next line's own time is before the copy's: that line was then in the buffer throughout, so the writer
neither died nor flushed. Without such evidence the parts [stay apart](bug-ship-cannot-tell-some-torn-lines.md), now with a notice.

**What failed.** The first version joined almost nothing under `compress` without `delaycompress`: logrotate gives that archive the time of the log's last write.
The copy's time now comes from gzip's header, in whole seconds.

**What was rejected.** Joining whenever the log was truncated, or whenever the result is valid JSON. A buffer that is lost between the copy and the truncation then gives a line that nobody wrote.

**Cost.** A copy's last line with no newline may wait for an hour. The evidence misleads if a buffer is lost and the lines' times also lag behind their writing.

**Tests.** `TestALineThatTruncationTearsIsStoredWhole`, `TestTheEndOfACopyIsNotJoinedToAnotherLine` and `TestTheEndOfACopyIsSentOnceItsLogHasNoWriter` in `internal/write/ship`.
