# A pipe's spool fills the disk, and then stops every `ship` with that state

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A 20 MB gzip stream filled a 16 MB state disk with the cluster healthy. An outage under a plain pipe did the like. Every later run exited 1 and sent nothing. [The spool](bug-killed-ship-loses-piped-lines.md) had brought this in.

**Cause.** A packed spool was limited only by `--outbox-mib`. A run had to turn spools into requests before any sender started, and failed if it could not.

**Fix.** A packed spool is given up once the disk has less free than its size and 4 MiB, and no spool takes the last 256 KiB. If the disk is full, a run sends the outbox first and then tries the spools again.
One that still cannot be read is kept and reported, and the run goes on. A run that fills the disk goes on sending for three seconds.

**Cost.** On a small disk, [a kill loses lines of a packed pipe](../undecidable/bug-killed-ship-loses-stream-larger-than-disk.md) sooner. A plain pipe needs up to 4 MiB beside its requests.

**Test.** `TestAFullDiskIsClearedBySendingBeforeASpoolIsRead`, `TestASpoolThatCannotBeReadDoesNotHoldUpARun` and `TestAWholeSpoolLeavesRoomForRequests` in `internal/write/ship`.

**What went wrong.** The first fix let root count all free blocks. An independent tester of it found that ext4 keeps up to 16 MiB of those for itself, so the guard never fired there.
Those are now left out (`TestRoomThatExt4KeepsForItselfIsNotUsable`). A spool that is kept whole finds a quota by allocating room and giving it back; no test has a real quota.
