# A container's unfinished stdout line keeps `ship` from sending its stderr lines

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** Under CRI-O, a program with buffered stdout hung, and none of its 20 errors was stored. After 1,024 records of the other stream, the unfinished line was stored as two.

**Cause.** The cursor could not pass the first piece of a line until the last had come.

**Fix.** The cursor passes those pieces and keeps them in its `cuts`, behind the finished lines. They also wait for a rotated log's first text, while it has a writer.

**Cost.** The state holds up to 1 MiB of unfinished lines for each log. A longer line, or one from a pipe, still holds back the other stream, for up to 16,384 records.

**Test.** `TestAnUnfinishedLineDoesNotHoldBackTheOtherStream` in `internal/write/ship`.
