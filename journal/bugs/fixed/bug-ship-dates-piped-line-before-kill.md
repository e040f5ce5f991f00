# After `kill -9`, a piped line with no time takes the dead run's last time

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A panic, written 8 seconds after `ship` was restarted on the same pipe, had the time of a line two hours old. [The spool](bug-killed-ship-loses-piped-lines.md) had brought this in.

**Cause.** The saved time was restored after the check for a silence, and that check knew only of this run.

**Fix.** The first new bytes drop the saved time if the spool was last written more than 5 seconds before.

**Test.** `TestALineLongAfterAKilledRunsLastTakesThePresent` in `internal/write/ship`.
