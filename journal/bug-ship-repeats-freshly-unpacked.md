# `ship` repeats a generation that is unpacked just after it was compressed

State: open

**Found by** an independent tester of `ship`.

**How it showed.** Under `--follow`, `gunzip -k app.log.1.gz` within 10 seconds of the compression stored that generation twice.

**Cause.** An unpacked file was known only beside an open archive. The archive is not open while the deleted original still holds the cursor, nor if both appear between two scans.

**What failed.** A fix made a plain file wait beside an older archive of its name, and gave the archive the first claim to the cursor. With it, an independent tester lost a generation
of a crash loop in 10 of 12 runs, where none had been lost without it. It also missed an unpacked copy that is then renamed. A loss is worse than a repeat, so it was undone.

**Test.** `TestAGenerationMayBeUnpackedAsSoonAsItIsCompressed` in `internal/write/ship`.
