# `ship` repeats the kept lines of a log that is trimmed at its head

State: undecidable

**Found by** a test of the real programs.

**How it shows.** After `tail -n 20 log >t; mv t log`, 75 lines of 55 are stored. The run exits 1, and warns only of a loss.

**Cause.** A cursor's checksums run from the first byte, so a text is recognised only from its start.

**Why no rule is right.** Only the last 512 lines have checksums of their own, and 8 in a resting log. So a trimmed log leaves the same evidence as one in which an edit has added a line, and to skip the kept lines could lose that one.

**What it does.** It sends the new file whole, and says that kept lines are stored again. `--follow` used to say nothing, since it held the old file open and so had no loss to report.

**Test.** `TestALogThatIsTrimmedAtItsHeadRepeatsWithANotice` in `internal/write/ship`.
