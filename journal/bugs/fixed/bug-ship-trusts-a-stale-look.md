# `ship` repeats a generation if a quiet log is truncated just as it starts

State: fixed

**Found by** repeated runs of the tests under the race detector, before the fault was released.

**How it showed.** `TestRotationRacesTheScan` stored its first line twice, in one of two runs on a crowded machine. About a thousand more runs of that seed passed.

**Cause.** A file that has not changed for 2 s is trusted by its time of change, and not read again. That time came from a `stat` before the file's head and tail were read. A copy and a truncation in between left the old cursor on the emptied log, so the copy was sent as new. The test's files never rest for 2 s, unless the machine stalls.

**Fix.** The time of change is read again afterwards. If it has moved, the file is compared in full.

**What was guessed wrong.** The failing run took 5.7 s, so the 5 s timers were suspected. A stall put in at each system call, and then shortened, showed the threshold to be 2 s.

**Cost.** One more `stat` for each unchanged file, at the start.

**Test.** `TestRotationRacesTheScan` in `internal/write/ship`, some of whose seeds now let the file rest.
