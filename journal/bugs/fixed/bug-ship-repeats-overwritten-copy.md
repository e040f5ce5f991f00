# `ship` repeats a log that is copied onto an older file

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With `cp app.log app.log.1; : > app.log`, or a daily `cp app.log app.log.bak`, each generation was stored twice if the target was older than the log. 0.1.0 did not do that.

**Cause.** A copy had to be born after its source, but `cp` and `>` keep their target's inode and its time of birth.

**Fix.** An older file with the name of a copy counts as made when it was last modified, if it was seen with other text, or shares lines with the log that carry their own times. The time of modification alone would not do: a program may go on writing to a renamed generation.

**What failed.** The first version asked nothing of the name, and so sent a neighbour that started with the same line. `TestANeighbourThatStartsTheSameIsNotSent` showed that only when the clock had moved on, so it now waits for that.
The second applied to named files too, and an independent tester lost a log `worker-1` that a job had rewritten with the text of `worker`. Named files are now left out.

**Cost.** None. Where the target matches the glob, or neither sign is there, the text is sent again, since it may be another generation's.

**Test.** `TestACopyMayOverwriteAFileThatIsOlderThanTheLog` in `internal/write/ship`. `TestAnOlderGenerationThatIsWrittenLateIsNoCopy` guards against skipping too much.
