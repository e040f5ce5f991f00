# `ship` loses a copy's last line, which waits until rotation deletes it

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [torn lines](../undecidable/bug-ship-tears-line-at-truncation.md).

**How it showed.** A silent program kept its log open, and its last line had no newline. Every run said that the line waited, until `copytruncate` had deleted that generation.

**Cause.** The line waited for its rest until the emptied log had rested for an hour. Each truncation began that hour again.

**Fix.** A generation's end does not wait for another file.

**Cost.** A container's line that rotation cuts [is stored as two](bug-ship-tears-container-line-at-rotation.md) if the next generation is still empty when `ship` has finished with the old one, as in 1df2c7c.

**Test.** `TestTheEndOfACopyIsSentThoughItsLogHasAWriter` in `internal/write/ship`.
