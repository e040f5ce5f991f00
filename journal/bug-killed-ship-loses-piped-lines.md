# `kill -9` of `ship` loses lines that it has read from a pipe

State: open

**Found by** a review of the guarantees.

**How it showed.** A line that `ship` has just read from standard input is in neither the pipe nor the outbox, and no later run sends it.

**Cause.** Reading a pipe consumes it, and lines are gathered for up to a second before they are written to the outbox.

**What a fix needs.** The bytes must be moved from the pipe to a file in one step, as `splice` can, and parsed from there. It has not been tried.

**Test.** `TestAKilledShipLosesNoLineThatItReadFromAPipe` in `cmd/shardlight`.
