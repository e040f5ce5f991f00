# A container's unfinished stdout line keeps `ship` from sending its stderr lines

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** Under CRI-O, a program with buffered stdout hung, and none of its 20 errors was stored. After 1,024 records of the other stream, the unfinished line was stored as two.

**Cause.** The cursor could not pass the first piece of a line until the last had come.

**Fix.** The cursor passes those pieces and keeps them in its `cuts`, behind the finished lines.

**What failed.** The first version also let the pieces wait for an hour for a rotated log's first text. That wait [could lose them](bug-ship-loses-waiting-last-line.md), and is gone.
It also [made pipes wait longer](bug-ship-holds-more-of-a-pipe.md).

**Cost.** The state holds up to 1 MiB of unfinished lines for each log. A longer line still holds back the other stream for up to 16,384 records, and one from a pipe for 1,024.

**Test.** `TestAnUnfinishedLineDoesNotHoldBackTheOtherStream` in `internal/write/ship`.
