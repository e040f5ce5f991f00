# `ship` stores a container's line as two if its rest comes late after a rotation

State: fixed

**Found by** a review of the journal. It is the cost of [an earlier fix](bug-ship-loses-waiting-last-line.md). Commit a6ec326 has it too.

**How it shows.** A runtime has cut a line, and the log is rotated between its parts. The new file stays empty until `ship` has finished with the old one. Each part is then stored as a line, with no notice. No text is lost.
On real processes, `--follow` joined the parts after a pause of 3 s, and not after one of 12 s. Without `--follow`, a run between the parts is enough.

**Cause.** A generation's end does not wait for another file.

**What failed.** Letting it wait [lost the line](bug-ship-loses-waiting-last-line.md) once rotation had deleted that generation.

**Fix.** The start waits in the log's watch, in the state, and goes before the next generation that has text. If the log is deleted, or an hour passes, it is sent with `line_cut=true`.

**Test.** `TestAContainersCutLineWaitsInTheStateForItsRest` in `internal/write/ship`.
