# Everybody keeps marks, and a replica that lacks one is lost

**Decision.** Peers, control and gateways each remember a state in which they have seen a replica: an incarnation, an epoch, a position
and a hash of the batch there. They show it with messages that they send anyway. The log records its own synced length, and a
node watches for its machine's signs of a restore.

## The problem

At b2e3646 a proof made one rollback harmless, and two were mostly invisible. Each of these gave a wrong complete answer:

| case | answer at b2e3646 | test |
| --- | --- | --- |
| a halved log beside an empty disk | 10,200 lines of 21,000 | `TestAHalvedLogIsDamage` |
| two old disks, after control had shrunk the shard to them | 1,000 of 2,000 | `TestTwoOldDisksAreNoticed` |
| two old disks, while the gateway that saved the lines lived | 1,000 of 2,000 | the same |
| two old disks whose later starts the third member knew | a barrier passed without the batch | `TestTwoOldDisksAreNoticedByTheThird` |
| a process put back with its memory | the same | `TestAPeerNoticesRevertedMemory` |

The fourth was meant to be caught already. But a peer told each replica only about itself, so one could finish its proof from the
other before that one had heard. The model gives this in eight steps, without the rule that a pull shows the peer the asker's marks.

## Options

All but the chosen ones were only reasoned about.

| option | outcome |
| --- | --- |
| a barrier with both peers, or with control | a dead peer or a dead control would stop searches |
| a new proof after any pause | a pause looks like a restore from inside. But a proof needs every peer, so two overlapping pauses would stop a shard that has two good replicas |
| the gateway sends its last saved batch's ID, and the replica looks it up | exact, but only that gateway turns partial, its next write erases the evidence, and nothing leads to `accept-loss` |
| control keeps positions too | a new map for every heartbeat |
| a second fsync, for the log's synced length | doubles an acknowledgement's disk time, to cover one record after a loss of power |
| the machine's signs make a replica lost | setting two clocks would strand a shard. They only make it unproven |
| **marks, which end in the existing state `lost`** | chosen: stranding, `status` and `accept-loss` then need nothing new |

A gateway drops a member's mark once a later quorum knows that member to have restarted. Its marks are then of runs that overlapped, so if
two replicas lack theirs, both may have lost the same batch. That lets late evidence void a peer's repair (`charges`). The price is a
needless stranding if one witness alone saw a rollback, reports it late, and has a stale mark of a peer that was emptied before.

## What went wrong on the way

- Marks began as nested messages, all of them in every barrier. `BenchmarkBarrier` went from 9 to 16 µs. Packed, and with only the
  asked replica's mark in the request, it is 11 µs, against 8 to 9.5 at b2e3646. That is CPU for both ends, on a busy machine.
- Control recorded marks only in rounds in which a shard did not move, so a commit could be in the map without the reports behind it.
- Two of 15,000 seeds gave a wrong answer through a gateway that had evidence. In one, it kept only its last quorum's marks, and confirmations
  still in flight replaced them. In the other, both old disks were proven before it reconnected, and the third replica dropped its marks as
  out of date. That replica now shows them in its barrier.
- At first the simulation found neither of two planted bugs in 2,000 seeds: a cut log taken for a torn tail, and gateways' marks ignored.
  Other witnesses hid them. A paused member's sockets hold its peers' marks, for one. The scenes now remove those witnesses, and find the two in 3 and 60 seeds.

The log's mark dirties one more page for each sync. Over four alternating runs of `BenchmarkAppend` on a shared disk, 512 bytes took 266 to 619 µs
before and 271 to 425 after, and 4 KiB took 295 to 404 and 315 to 422. Any cost is within that noise.

## Not shown

No real virtual machine or process was restored. The tests put a replica's memory back by setting its fields, and feed the node's check made-up clocks.
The model has rollbacks at two faults with no move (245,258 states). It leaves out late evidence, which only `TestLateEvidenceVoidsARepair` covers.
