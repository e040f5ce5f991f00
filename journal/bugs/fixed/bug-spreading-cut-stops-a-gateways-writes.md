# While the controller's zone is cut off link by link, one gateway can refuse writes

State: fixed

**Found by** seed 9127000532 of the simulation, one of 2,000.

**How it showed.** A gateway's write failed for want of replicas, though the shard had two outside the cut. No line was lost.

**Cause.** The seed's trace shows two. A replica had pulled from a fellow that was still proving itself, and went on reporting it as missed until its next
pull, 4 s later. Control lost that replica meanwhile, and dropped the healthy fellow on its old word. Of those outside the cut, only one gateway
got the new map. It wrote to one reachable member, while the two nodes went on in the old epoch.

**Fix.** A replica pulls every 0.5 s from a fellow that it misses, which is within the second that control waits. And when a shard's members cannot
save a batch, a gateway sends it to the leaving node too. The quorum rule is unchanged, and never depended on the gateway's map.

**What failed or was guessed wrong.** The first guess was that only the write path was at fault.

**Cost.** More pulls from a member while it is being rebuilt.

**Test.** `TestAFellowThatWasProvingItselfIsSoonHeardAgain` in `internal/replication/replica`; `TestAGatewayAheadOfTheNodesGoesOnWriting` in
`internal/testing/sim`. They replace the seed, whose history changes with any message or timer.
