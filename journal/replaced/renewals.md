# A copy that has not expired is not renewed

**Replaced** by [masks](../storage/batch-index.md), which give the later arrival a position of its own.

**Decision.** A log keeps a batch's first arrival until the horizon passes it. Renewing the copy in place was built and tested, and was dropped, since it did more harm than the bugs that it fixed.

## The problem

[An expired copy makes way](expired-copies.md), but one that the horizon has not passed cannot. A later arrival goes to another shard, if there is one.
The third replica is the hard part. It must hear of the later arrival, or it deletes its copy and passes barriers without it.

## What was built

A *renewal* was a new record in the log, which gave a held batch a later arrival. Positions, tags and segments stayed as they were.
A gateway asked for one if no other shard could take the batch. Each listing carried all of its sender's renewals, and a replica recorded them before a pull or a barrier counted.
So a shard kept at most 4,096 for gateways. Listings also gave each batch's arrival, and a replica renewed a copy that would not last half as long as the listed one.

| Not built | Why not |
| --- | --- |
| drop the copy and append it anew, in one commit | the hole looks like a rollback to any mark of that position, and a listing can fall between the two positions |
| rewrite the segment with the later arrival | each renewal waits for a rewrite, and the third replica still has to be told |
| append an empty batch as a notice | segments hold no empty batch, and an earlier release would store it without heeding it |
| have all three confirm | a learner, or an old disk, has the first arrival all the same |

## What it fixed

| Bug | With renewals |
| --- | --- |
| [A second restore keeps the first arrival](../bugs/fixed/bug-second-restore-keeps-first-arrival.md) | fixed, for up to 4,096 batches a shard |
| [Resends use up a small cluster](../bugs/fixed/bug-resends-use-up-a-small-cluster.md) | 4,096 resends got 200 in 7 s, and further ones waited as before |
| [A late retry strands a shard](../bugs/fixed/bug-late-retry-strands.md) | fixed, except beside an earlier release or with the renewals used up |
| [The third replica keeps a retry's copy](../bugs/fixed/bug-third-replica-keeps-middle-copy.md) | the tester's case kept 100 of 100 lines. A retry that was over half a retention late still showed it |
| [A resend after a diversion goes early](../bugs/fixed/bug-resend-after-diversion-goes-early.md) | not fixed: an import used the renewals up |

## How it failed

An independent tester ran each case on real processes, with renewals and without. None shows without them.

| Case | With renewals | Cause |
| --- | --- | --- |
| a tail is open when a request is resent just past the retention, with no fault | it showed 0 of 10 lines, and no gap, in 3 of 3 runs | a tail follows positions, and the copy keeps its own |
| every other one of 6,000 requests is renewed | each replica had 1,600 to 1,750 segment files, not 3. A backup never ended, and after a restart the shard was unavailable for all of the 60 s watched | a trim writes a file for each run of live positions. The hangs are probably from lookups that walk them all, but were not traced |
| both disks that hold a renewal go back 2 s | complete answers lacked the acknowledged lines, where they are otherwise partial | no mark names a renewal |
| 6,000 requests are restored over their earlier arrivals, on one shard with no retention | the restore stopped after 4,096, where it otherwise takes 1 s | the bound |
| a node of the release before comes back after a renewal | it could not serve until it was upgraded | it would not heed the renewal |

The first three share a root: tails, trims and marks all take a position to have one arrival. Another attempt must give the later arrival a position of its own.
