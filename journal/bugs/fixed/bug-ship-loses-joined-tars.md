# `ship` reads only the first of several joined tar archives

State: fixed

**Found by** an independent tester of `ship`.

**How it shows.** `cat a.tgz b.tgz | ship` stores the first archive's lines only, gives no notice and exits 0. This showed in 3 runs of 3. The same goes for archives that are not compressed, and for joined archives in a file. Joined gzip files without tar are all read. The last bytes of a `.tgz` can also stay in the pipe: a later `ship` on that pipe stored them as a line in 2 runs of 4.

**Cause.** `tarText.next` in `unpack.go` returned `io.EOF` at the first end marker, and nothing looked at what followed.

**Fix.** At the end marker it skips zeros. If a tar header follows, it starts the next archive. Anything else is read as a member would be. A failure to read is reported, and `ship` exits 1,
unless only zeros remain of the compressed input, since some tars pad what they have compressed.

**Cost.** A compressed archive whose last checksum is wrong or missing is now reported, though all its lines were read. So is one with 10 bytes of padding or fewer, which looks like the start of another.
A joined file that an earlier version marked as finished is not read again.

**Tests.** `TestWhatFollowsATarArchiveIsSent` and `TestWhatCannotBeReadAfterATarArchiveIsReported` in `internal/write/ship`.
