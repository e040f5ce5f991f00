# A mask missed text across two pieces of a very long line

State: fixed

**Found by** an independent test of rules.

**How it showed.** `ship` cuts a line at 8 MiB, and syslog at 4. `Bearer \S+` missed a token if the cut fell on that space.

**Cause.** The pieces travel in different requests, perhaps to different gateways, and the rules met each alone.

**Fix.** A piece comes with its line's first 64 KiB, and 16 KiB from beyond each end. The rules read those as they read the other parts of a long line, and nothing of them is stored.
`ship` puts them in the name of a null member, which older gateways pass over, so a retry has the same bytes wherever it goes.

**Cost.** About 1% more bytes in such a request, and 80 KiB in a cursor while it is inside such a line. It takes cluster version 5.

**Test.** `TestAMaskReachesAcrossTwoPieces` and `TestAMaskReachesAcrossPiecesOfSyslog` in `internal/write/intake`.
