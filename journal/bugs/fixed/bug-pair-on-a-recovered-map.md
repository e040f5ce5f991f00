# `accept-loss` takes one of a pair to hold everything on an old map, and the lines saved since are deleted

State: fixed

**Found by** an independent tester of replication.

**How it showed.** A shard is down to a pair, of which one is paused. The shard goes on from the other, grows and saves lines. Those nodes stop, and control is recovered from the paused one.
`accept-loss` said that its replica held every saved line, and recorded no doubt, so complete searches lacked lines. When the others returned with a higher epoch, the new members deleted their replicas.

**Cause.** One of a pair holds every line that was saved in the pair's epoch. But the absent one may have ended that epoch, and control may have forgotten so.
The [fix for a loss on a recovered map](bug-loss-on-a-recovered-map.md) left this path out.

**Fix.** A shard goes on with no doubt only if the present controller has heard the absent member, at a time when that knew no more than control. Otherwise it starts over from the survivor, with a doubt,
in an epoch that outranks the forgotten ones. The returning nodes are then copied.

**What failed or was guessed wrong.** These were only reasoned about:

- A high epoch with no doubt. The returning nodes would delete their lines instead.
- Using the map's record of unheard nodes. `end-recovery` clears it, and control's disks can go back without setting it.

**Cost.** If the controller has changed since the absent member was last heard, answers are partial until `acknowledge`, though no line may be missing.

**Test.** `TestOneOfAPairIsNotTakenToHoldEverythingOnAnOldMap` in `internal/server/node`, on real processes, with control emptied and on old disks.
