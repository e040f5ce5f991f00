# `ship` takes a crash loop's generation for a copy of an archive with the same text

State: fixed

**Found by** an independent tester of `ship`.

**How it shows.** A program writes the same lines in each generation. Each of these showed in 3 runs of 3, and none does when the text differs.

1. `app.log.gz` is written compressed and rotated with `copytruncate`, and `ship` runs after each rotation. Three generations of four are lost, with no notice.
2. After `gzip app.log`, the program starts a new `app.log`. `ship` skips it, and says that it is a copy of `app.log`.
3. Copying and truncating makes `app.log.1` beside an older `app.log.1.gz`. `ship` skips it, with no notice.

**Cause.**

1. `copiesOpenFile` set each generation aside as a copy of the open archive, although that was written later. Its test for a rewritten source compared the length of the text with the size of the compressed file.
2. `isUnpackedFrom` accepted a log beside an archive, whatever its time.
3. `isNoRenamedLog` went by a birth after the live log's, which is true of every generation that copying makes.

**Fix.** For 1, an archive and its generation are compared by their sizes on disk. For 2 and 3, a plain file counts as unpacked from the archive beside it only if it has the archive's time
of modification, as `gunzip` gives it, or its lines carry their own times. A large one that is still growing waits, since `gunzip` sets the time last.

**Cost.** `zcat app.log.1.gz > app.log.1` repeats lines that have no times, with a notice. It [leaves the same files](../undecidable/bug-ship-cannot-tell-some-copies.md) as case 3.

**Test.** `TestACrashLoopsGenerationIsNoCopyOfAnArchive` in `internal/write/ship`.
