# `ship` reads only the first of several joined tar archives

State: open

**Found by** an independent tester of `ship`.

**How it shows.** `cat a.tgz b.tgz | ship` stores the first archive's lines only, gives no notice and exits 0. This showed in 3 runs of 3. The same goes for archives that are not compressed, and for joined archives in a file. Joined gzip files without tar are all read. The last bytes of a `.tgz` can also stay in the pipe: a later `ship` on that pipe stored them as a line in 2 runs of 4.

**Cause.** `tarText.next` in `unpack.go` returns `io.EOF` at the first end marker, and nothing looks at what follows.

**A drafted fix,** of about 50 lines, is not applied. It passed the two tests below and the package's tests once, and has had no review and no run on real processes. `tarText` keeps the buffered reader under its archive, and the one under the decompressor, if there is one. At the end marker it skips zeros. If a tar header follows, it starts a new `tar.Reader`. Anything else goes through `unpack`, as a member would. A failure to read is returned, unless only zeros remain of the compressed input, since some tars pad what they have compressed.

**Tests.** `TestWhatFollowsATarArchiveIsSent` and `TestWhatCannotBeReadAfterATarArchiveIsReported` in `internal/write/ship`.
