# `ship` takes a crash loop's generation for a copy of an archive with the same text

State: open

**Found by** an independent tester of `ship`.

**How it shows.** A program writes the same lines in each generation. Each of these showed in 3 runs of 3, and none does when the text differs.

1. `app.log.gz` is written compressed and rotated with `copytruncate`, and `ship` runs after each rotation. Three generations of four are lost, with no notice.
2. After `gzip app.log`, the program starts a new `app.log`. `ship` skips it, and says that it is a copy of `app.log`.
3. Copying and truncating makes `app.log.1` beside an older `app.log.1.gz`. `ship` skips it, with no notice.

**Cause.**

1. From reading the code: `copiesOpenFile` in `copies.go` sets each generation aside as a copy of the open archive, although that was written later. Its test for a rewritten source compares the length of the text with the size of the compressed file.
2. `isUnpackedFrom` in `unpacked.go` accepts a log beside an archive (`beside && a.original()`), whatever its time.
3. `isNoRenamedLog` goes by a birth after the live log's, which is true of every generation that copying makes.

**A drafted fix, untested** against the package's tests and not applied.

- For 1, in `copiesOpenFile`: if the source is packed and the arrival `isNamedAfter` its cursor, `rewritten` compares the two files' sizes, in place of `end.offset` and the source's size. The source must still have changed after the arrival.
- For 2 and 3, in the `beside` case of `isUnpackedFrom`: return false if the file has not kept the archive's time (`!keptTime`) and `timedLines` finds no line with a time in it. If `headsAgree`, first raise `a.repeats` to the shorter head's length. The likely cost is that such a file is sent again when it really was unpacked from the archive.

**Test.** `TestACrashLoopsGenerationIsNoCopyOfAnArchive` in `internal/write/ship`.
