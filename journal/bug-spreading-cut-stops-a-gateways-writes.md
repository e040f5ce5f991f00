# While the controller's zone is cut off link by link, one gateway can refuse writes

State: open

**Found by** seed 9127000532 of the simulation, one of 2,000. A further 3,600 seeds passed.

**How it showed.** A gateway's write failed for want of replicas, though the shard had two outside the cut. No line was lost.

**Cause.** Control dropped a healthy member outside its zone. It is inferred, and not shown, that only this gateway got the new map, and so wrote to one reachable replica.

**What a fix needs.** A gateway would have to go on writing to a member that its map has dropped, until the others have the new epoch. That changes the write path, and has not been tried.

**Test.** `TestWritesGoOnWhileTheControllersZoneIsCutLinkByLink` in `internal/testing/sim`. It plays the seed, so a change to messages or timers may hide the bug.
