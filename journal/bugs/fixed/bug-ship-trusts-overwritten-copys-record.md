# `ship` repeats lines of a generation whose file was once another's copy

State: fixed

**Found by** random histories of [generations that are shifted by copying](bug-ship-repeats-chain-of-copies.md), in 1 of 6,000 fresh seeds.

**How it showed.** `app.log.1` had been seen as a copy of the log, and was later overwritten by a generation that `ship` had read in part. That generation was stored twice. Nothing is lost.

**Cause.** A file that is on record as a copy takes no cursor that has read less than its source's. That held even after the file had other text.

**Fix.** The record counts only while the two start alike.

**Test.** Seed 93000542 of `TestRandomHistoriesOfCopies` in `internal/write/ship`, which now always runs.
