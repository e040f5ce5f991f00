# A gateway stores its marks, and says when it is cut off

## The problem

Two disks that go back to snapshots look like two restarts, unless some other member remembers a later state. The best witness is the gateway, since its
[marks](rollbacks.md) name a batch that was saved. But it kept them in memory, and an operator who restores snapshots usually restarts everything.
On real processes, ten lines were saved, the nodes were put back 10 s later, and the gateway was restarted. Every answer was complete, with none of the ten.

## The options

| option | covers | cost | kept |
| --- | --- | --- | --- |
| A third write before each acknowledgement | all but three old disks | writes stop whenever one node is down | no |
| Positions in the map | all but the last heartbeat | every shard changes in every version of the map, so each delta is the whole map | no |
| A file on each gateway, twice a second | all but the last second, while that gateway's disk lasts | one small write and two syncs, off the path of requests | **yes** |
| That file copied to control, outside the map | also a gateway that is replaced | a new message and store, and a way to hand marks to replicas | not built |

The file needs no new rule in the protocol. A gateway that loads it is, to every replica, one that was paused when it wrote it, and the model and the simulation already pause gateways.
For that to be true it must hold all that `SavedMarks` does, the incarnations that each confirmer knew included. `TestAGatewayThatRestartsHasTheMarksOfOneThatDidNot` checks it.

## What it gains

The simulation's judge now samples a gateway's marks by itself, and a second later holds every later run of that gateway to them.
2,000 seeds from 41,000,000,000, with `-rollbacks`:

| | before | with the file |
| --- | --- | --- |
| seeds that failed | 0 | 0 |
| seeds in which a running gateway has evidence of the rollback | 672 | 794 |
| seeds in which a shard is stranded, and the loss is accepted | 896 | 972 |

The histories differ, since any new timer changes them, so the rows compare only as totals. The 76 further stranded seeds are losses that were silent before, and any
[needless strandings](bug-late-evidence-strands.md), which old marks make likelier. The two were not told apart. A planted bug that loads no marks is found in 56 seeds.

## A gateway beyond a cut

A gateway that hears neither control nor every node cannot know whether the others have [accepted a loss](bug-gateway-beyond-a-cut.md) and gone on. A lease would settle it, and stop every search while control is down.
So its complete answers carry a hint. With control down and every node in reach there is none, since the nodes would tell of a later epoch.
A node that falls silent counts as out of reach once its connection is given up, which took from 7 to over 10 s with paused processes.

`--partial-when-cut-off` makes those answers partial. It is off, because control and one node can easily be down together in a zone's outage, when searches matter most,
while the wrong answer also takes an operator who gives up nodes that are still running.

## Wrong guesses

- Tests that had a gateway forget its writes by restarting it would now have passed on its evidence, and not on control's or the log's. They remove the file.
- The hint first looked only at the nodes of the shards. Control drops a dead node from those within 3 s, so on real processes it never came if the node went before control did.
  Now any node that has not been removed counts. The gateway has no link to one without replicas, so it takes that one for out of reach.
- The fault tool's planted bug `no-fsync` was no longer caught as a missing line, in seven scenes of seven. After every machine had lost power, the gateways' files showed the loss, and the shards were stranded.
  That is the new promise at work on real disks. The planted bug now also has gateways forget their marks, so the checker must still see the lost lines by itself. So does `torn-log`.
- The age of the last scrub was first to be a duration since the node's start if no scrub had ended. That would show a node in a crash loop as freshly checked. It is absent instead.
