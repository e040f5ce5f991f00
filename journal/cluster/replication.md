# Replication with no leader, and what the model found

**Decision.** A shard has no leader. A write needs two of three replicas, and a read first checks with one peer.

## Why no leader

A search waits for the slowest of 600 shards, so it must be able to go around any one paused process. A read that a
leader confirms cannot. Before any code, a model of the fan-out (no queueing; whole nodes pause for 500 ms, 1% of the
time) gave these p50 and p99, in ms:

| reads | |
| --- | --- |
| confirmed by a leader | 443 and 500 |
| a barrier with either peer | 14 and 384 |
| one replica alone | 14 and 23 |

A leader was not built. A shard is a set that only grows, and answers are ordered by timestamp, so there is no order to
agree on. The last row was built, and lost: [read leases](read-leases.md).

Without consensus inside a shard, the hard part moves to restarts and changes of membership, since a replica may return
with an empty or old disk and not know it. So the protocol has a model, `internal/replication/replica/model` (316ff4c).

## What the model found

It found three holes in the design as first written. Each needs several faults during a move.

| hole | fix |
| --- | --- |
| a replica proved itself from a peer that had forgotten a third's restart | a proof starts over when any member restarts (316ff4c) |
| a learner stopped counting as lost after a pull from one stale member | it pulls from every member (316ff4c) |
| two peers lost their disks in turn, and forgot an epoch that a new member had told each of them once | a proof has two rounds, so that there is an instant when all know (c0c631b) |

The third fix also covers the first one's two-fault counterexample. The test that the first rule is needed then failed, with no
wrong answer in 32.5M states. It runs only with `-long`, so the usual tests passed. The rule is still needed, at three faults.

It also let one rule go (b693056). At first no proof could rest on a lost peer. So when a cluster lost power and one disk
with it, the two sound replicas waited for the whole rebuild of the third, which could only hand them back their own batches.
Now only a replica that is itself lost waits.

## What is checked

No wrong answer is reachable at these sizes. A fault is a restart with an intact, damaged, empty or old disk. Pauses, cuts and
lost messages are free: any step may happen at any time, or never. With *delays* a pull's reply may arrive after anything else. With
*ghosts* a replaced process goes on running.

| changes of membership | faults | also | states |
| --- | --- | --- | --- |
| none | 4 | | 3.2M |
| none | 3 | delays | 24.7M |
| none | 2 | delays, ghosts | 3.4M |
| any two | 3 | | 39.9M |
| any three, with a fourth node | 2 | | 110.9M |
| drop C, commit, add C again | 3 | | 45.2M |
| drop C, commit, add D | 2 | | 25.9M |
| drop C, commit, add D | 1 | delays, ghosts | 16.3M |
| none; the second model, of cursors, with two batches | 3 | | 1.1M |

A whole move with two faults and delays had found nothing, and had not finished, when it reached 25 GB. Nor have we run two moves in a row to the end.

## Every rule, and what happens without it

A, B and C are the members, and x is the batch. Each of these ends with a complete answer that lacks a saved x. `-v` prints every step.

| rule | without it |
| --- | --- |
| every start is unproven | A confirms and restarts on an old disk. B confirms. A and C pass a barrier |
| a proof pulls from every peer | A and B save x. A finds damage, and proves itself from C |
| two lost replicas do not prove each other | A and C save x, and both lose it |
| an incarnation is above what peers know | C confirms, is emptied, and takes a number that it had before. A's confirmation pairs with C's old one |
| peers store the asker's incarnation | the same, since A never learns of the new number |
| the gateway drops superseded confirmations | the same, since nobody compares the numbers |
| a confirmation reads incarnations last | the same, with the numbers read before the other's proof and x stored after it |
| pulls hand incarnations on | the same, when A is then emptied too and does not learn C's number again |
| a peer refuses a superseded reader | B's ghost passes a barrier with A, after the new B and C saved x |
| a reader drops a superseded peer | C passes a barrier with B's ghost, after A and the new B saved x |
| a quorum is in one epoch | B confirms in the shrink's epoch and is emptied. A's confirmation from the epoch before pairs with it |
| a barrier is in one epoch | C, long dropped, passes a barrier with B, after A and D saved x |
| a pull from a lower epoch is refused | B confirms, is emptied, and with a stale map proves itself from A alone. D confirms |
| serving a pull adopts its epoch | A confirms in the old epoch after B's pull for the shrink, and is emptied. C confirms late |
| a proof starts over in a new epoch | a pull from before the shrink counts for it. B confirmed since, and is emptied. C confirms late |
| a proof includes the leaving member | A confirms, is emptied, and proves itself from B. C, which heard nothing, confirms |
| only pulls from proven members sync | B confirms and finds damage. A syncs from it, and the shrink commits. C confirms late |
| a shrink commits only when synced | B confirms in the old epoch, is emptied, and proves itself from A. C confirms late |
| an added member starts unproven | D confirms, is emptied, hears that it was added, and counts at once. B confirms |
| a learner is lost until it has pulled from every member | A and D save x and both lose it. D, with a stale map, pulls from the retired C, and A proves itself from D |
| a proof has two rounds | the third hole above |
| a proof starts over when any peer restarts | B, A and B again are emptied between the new member's pulls, and end in an old epoch |
| a pair does not shrink by itself | B is dropped and C added. A confirms, is emptied, and with a stale map forms the old pair with B. C confirms |
| half of a pair does not answer alone | A's ghost answers, after the new A and B saved x |
| a cursor outside the chain is rewound | B returns with an old disk, and stores x at a position that A's cursor has passed |
| a stored cursor is never ahead of the data | A stores its cursor, and loses power before the batch is stored |
| damage resets the cursors | A loses x, and never asks for it again |
| a fetch is from the incarnation that listed | B lists x, is emptied, answers the fetch without it, and returns with a copy that has it |

## A pair with one silent member

Such a shard is missing from searches, although the survivor holds every saved line. We looked for a way to do better, and
there nearly is one: no batch can be saved without the survivor, since a new member must pull from it first. The model agrees that
it could answer alone through a whole move with one fault (0.85M states). It is wrong as soon as a replaced process still runs,
and it would be after an operator gave up on a node that was only cut off. A survivor that reaches no peer cannot tell those cases
from a dead peer. So it returns its lines and the answer is marked partial.

## What the model leaves out

It has one batch, no forming or accepted loss, and no two disks rolled back together. A rebuild's inherited cursors and the short
cut for bounded damage are not in it. The random histories in `internal/replication/replica` and the simulation run that code.

It also says nothing about progress. Reading the code for that found the stalls in [rebuild](../storage/rebuild.md), and a disk whose fsync
never returned. That member looked healthy, and since it stored no incarnation, no peer that restarted could be proven (9bc1630).

## Details that the manual leaves out

- A shard with an arbiter diverts once a replica has been silent for 100 ms. If that replica has lately had short stalls, the batches that it was already sent wait up to a second.
- A barrier is normally two small messages, answered from memory.
- Control records marks in place of a gateway that has been silent for 5 s.
- A gateway's standing comes from control or from every node. Half of the nodes can renew it for a gateway that the map lists, unless that gateway has been stopped or paused for a minute.
