# `ship` repeats a generation when a log's directory is replaced by its copy a second time

State: fixed

**Found by** an independent tester of the whole system.

**How it shows.** The pattern names generations too, as `app.log*` does. The directory is replaced by a `cp -a` of itself, the log is written and rotated, and `ship` looks. After a second such copy and rotation, 60 lines are stored for 40, with no notice.
The pattern `*.log` is not affected. a6ec326 does the same.

**Likely cause**, from reading. The generation is first seen as `app.log.1`, so its cursor has that path and not the log's. As `app.log.2` in the next copy, `fork` does not consider that cursor, and forks from the first directory's shorter file.

**Fix.** A generation whose [dated text](../../ingest/ship-dated-text.md) starts any open file of its log is that file's copy, whatever names they had. Undated text is [sent with a notice](../undecidable/bug-ship-cannot-tell-some-copies.md).

**Test.** `TestAGlobRepeatsNoGenerationOfADirectoryThatIsCopiedTwice` in `internal/write/ship`.
