# A gateway stores its marks

## The problem

Two disks that go back to snapshots look like two restarts, unless some other member remembers a later state. The best witness is the gateway, since its
[marks](rollbacks.md) name a batch that was saved. But it kept them in memory, and an operator who restores snapshots usually restarts everything.
On real processes, ten lines were saved, the nodes were put back 10 s later, and the gateway was restarted. Every answer was complete, with none of the ten.

## The options

| option | covers | cost | kept |
| --- | --- | --- | --- |
| A third write before each acknowledgement | all but three old disks | writes stop whenever one node is down | no |
| Positions in the map | all but the last heartbeat | every shard changes in every version of the map, so each delta is the whole map | no |
| A file on each gateway, twice a second | all but the last second, while that gateway's disk lasts | one small write and two syncs, off the path of requests | at first |
| That file with a log of its changes, synced before each acknowledgement | all, while that gateway's disk lasts | each request waits for one or two small syncs, which it shares with the others | **yes** |
| Positions in the map, [once a gateway has gone](listed-gateways.md) | also a gateway that is replaced | one whole map for each | **yes** |

A gateway whose disk fails, or takes over a second, logs that and acknowledges without it. That is a third failed disk, and refusing would let it stop all ingest.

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
[needless strandings](../bugs/open/bug-late-evidence-strands.md), which old marks make likelier. The two were not told apart. A planted bug that loads no marks is found in 56 seeds.

## Wrong guesses

- Tests that had a gateway forget its writes by restarting it would now have passed on its evidence, and not on control's or the log's. They remove the file.
- The fault tool's planted bug `no-fsync` was no longer caught as a missing line, in seven scenes of seven. After every machine had lost power, the gateways' files showed the loss, and the shards were stranded.
  That is the new promise at work on real disks. The planted bug now also has gateways forget their marks, so the checker must still see the lost lines by itself. So does `torn-log`.
- The age of the last scrub was first to be a duration since the node's start if no scrub had ended. That would show a node in a crash loop as freshly checked. It is absent instead.
