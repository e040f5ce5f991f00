# A loss of power takes a pipe's last lines

State: undecidable

**Found by** a review of what earlier fixes left open.

**How it shows.** The lines in the pipe are lost, and so are those that `ship` took since its last commit, which is up to a second.

**Why no fix is possible.** A write to a pipe returns once the bytes are in memory, so the writer never waits for `ship`. A line that was written just before the loss leaves the same disk as one that never was.
A sync after each read would shorten that second without closing it, at a sync for each line of a slow writer.

**Safe behaviour.** The next run sends what the spool still has, and says that the machine restarted in the middle of a pipe.

**Test.** `TestAPipesNumberMeansNothingAfterTheMachineRestarts` in `internal/write/ship`.
