# What a recovered control may do

**Decision.** Each setting has an order of its own, apart from the map's version, and heartbeats say how far a
member's map reaches in each. After control has rebuilt the map from its members, it deletes nothing until every node
has reported, or an operator runs `admin end-recovery`. It gives out no node ID until every node has reported, or
most have and 30 s have passed. The nodes still awaited are marked in the map, so an election does not forget them.

[Named entries](settings.md) have since replaced the separate orders and `Extent`. The waits remain.

## The problem

An emptied control takes the first maps that it is offered, after 3 s. Two independent checks at b2e3646 started one
stale node first:

- Its map had a retention of 20 s that had since been turned off. Control counted versions on from there, overtook the
  other nodes' maps, and so won every merge. The retention came back and deleted saved lines.
- Its map had three nodes of five. Two new nodes got IDs 4 and 5, and the real owners exited as "removed".

Both come from one mistake: a version orders maps only within one unbroken control. Epochs already had their own
order. Reading the code showed two more of the kind: a delta could take a revocation away from the one member that knew
it, and a merge could bring a removed node back.

## Options

Only those in bold were built.

| For | Option | Verdict |
| --- | --- | --- |
| order | a counter of settings | a setting made on the stale map can tie with a lost one, or lose to it |
| order | **the time of the setting, raised so that it rises** | the operator's last word wins, unless clocks also went back |
| noticing | ask every member for its map after a recovery | control may not know that it has lost anything, as after its disks are rolled back |
| noticing | **four numbers in each heartbeat** (`shardmap.Extent`) | about 25 bytes, and needs no state |
| deleting | wait for a majority | `retention off` must work with most nodes down, so a majority need not have seen it |
| deleting | a majority and a timer | the same, only later. Waiting costs disk, which `status` reports; not waiting costs lines |
| deleting | **every node, or the operator** | chosen |
| IDs | skip a block of IDs | IDs index arrays, and a second recovery from the same stale map picks the same block |
| IDs | every node, or the operator | a replacement for one dead node would wait for a person, with shards on two copies |
| IDs | **every node, or most and 30 s** | chosen |

A rolled-back control that hears only nodes as stale as itself sees no sign of a loss. So the horizon also stands
still while most of the nodes that control expects are silent, and every new controller gives out no ID until it has
heard most of them, or 30 s have passed.

## What is left

If most of a stale map's nodes are that stale too, and the newer ones stay away for 30 s, the wait does not help.
So control now [skips a block of IDs](../bugs/fixed/bug-forgotten-node-loses-its-id.md) as well, which leaves fewer cases.

The simulation's control never loses epochs. It forgets only the retention, and runs the product's `Merge`, `Extent`
and `Expiring`. The wait for IDs is tested with real processes alone (`internal/cluster/control/recovery_test.go`).

## A window of one round trip

`TestRolledBackControlReusesNoNodeID` failed once on a busy machine, at ddbed6c. Two old nodes reported, which made a majority, and their heartbeats showed a later map.
Control asked for that map, and gave out two IDs before it arrived. Deleting already waited while any member knows more, and giving out IDs now does too.
