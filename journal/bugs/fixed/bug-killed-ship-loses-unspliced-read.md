# A killed `ship` loses a read where files cannot be spliced or mapped

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** A kill just after a read lost all of it if the state's file system could not map files, and its last bytes of 0xFF if a pipe could not be spliced.

**Cause.** The first read into memory. The second used a filler of 0xFF, since only sockets were looked into.

**Fix.** `tee` looks into a pipe. With no mapping, the bytes are stored before they are consumed.

**Cost.** With no mapping, a kill in between repeats one read.

**Test.** `TestAReadThatCannotBeSplicedOutlivesAKill` in `internal/write/ship`.

**What remains.** A system with no `tee` reads a pipe as before.
