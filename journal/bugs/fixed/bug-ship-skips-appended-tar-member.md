# `ship` skips a small file that is added to a tar archive

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** `tar rf t.tar b` added a file that fitted into the archive's padding. Later runs said that nothing was new, and exited 0. 5369d50 has this too.

**Cause.** An archive that had been read to its end counted as finished for as long as it kept its size.

**Fix.** A changed archive is already read up to its cursor, to prove it. It stays finished only if no text follows.

**Cost.** None. A member that an earlier release has passed over is sent once the archive changes again.

**Test.** `TestATarArchiveMayGrowWithinItsPadding` in `internal/write/ship`.
