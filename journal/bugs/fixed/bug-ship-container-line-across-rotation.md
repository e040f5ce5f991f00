# `ship` stores a container's long line as two if the log rotates between its pieces

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A search by the fields of an 18 KB line found nothing.

**Cause.** Pieces were joined only within one file.

**Fix.** Pieces that end a rotated file move to the next generation's cursor, in one commit.

**Cost.** None.

**Test.** `TestAContainersLineIsJoinedAcrossARotation` in `internal/write/ship`.
