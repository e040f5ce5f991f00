# The wait for a third copy runs from the failure

**Decision.** The map stores when each node failed, on a *repair clock* that only monotonic clocks advance. Every wait before a dropped node is replaced is measured from that one time.

## The problem

A shard that has dropped a node waits 30 s for it, or 15 minutes in an outage. The planner timed that wait for each shard, in memory, from the last change of the set of members that were out.
[A new controller or a pause started it again](../bugs/fixed/bug-wait-for-third-copy-restarts.md). And `status` could not say when a copy would start, since no such time existed.

## Where the time lives

These options were reasoned about. Only the last was built.

| option | why not |
| --- | --- |
| Pass the planner's timers on in the [legacy](legacy.md) | That is in memory, so a restart of all of control loses it |
| A wall-clock date in the map, from the nodes' median | If all clocks jump ahead, a third of the data is copied at once. If they jump back, nothing is copied |
| The retention clock, or that of the receipts | The first stands still without a retention. The second moves once a minute, and both believe a jump in the end |
| A count of seconds for each node, which control raises | It rewrites hundreds of nodes at each step, and misses the time for which control is down |
| A date for each shard | A node's shards could disagree, and a node that is catching up and fails again could not wait anew |
| **A date for each node, on a counted clock** | |

The controller writes the clock's reading in each map that it issues. A node counts on from the last map that it received, and reports the sum. A new controller takes the lower median of the machines' counts, if that is ahead of its map.
It takes each count from the node's first heartbeat. It first took the latest, and lost the whole absence in about one start of twenty: it had issued a map before most nodes were heard, and those that received it counted from there.
It does so only before it has dated any failure, since a later jump would shorten that failure's wait. A node starts its count again at each map, so that it is never ahead of the controller which issued the map.

Each error makes the wait longer, and is bounded:

- A node may get a map 5 s late, or up to 10 s after it was issued if the node has just connected.
- If most nodes restart while control is down, that time is not counted. While a shard waits, control issues a map every 10 s, so the rest is.
- A failure while control is down is dated when control next runs.

## What counts as back

Clearing the date at a node's first heartbeat would let a node that crashes at each start put off its replacement for good. So a node is back once no shard lacks it, or once it has been up for 30 s.

A wait may run out while control is down, and the zone may have returned meanwhile. So a new planner must itself miss a node for 3 s before it replaces the node.

## A wrong guess

The stored date looked like the whole fix. But a new controller hears nobody at first, which looks like an outage, and so does a pause of several nodes. An outage lasted 30 s beyond its last return, so each of these gave one dead node the long wait.
An outage that passes within 30 s now ends as soon as its own nodes are back. A longer one is noted in the map, so that a new controller also waits for its last nodes.

## Cost

A node's heartbeat grows by up to 8 bytes, or 16 kB a second at 2,000 nodes. A map's delta grows by about 11 bytes, and a failed node's entry by 10. These are computed from the encoding.
The fields are set only from cluster version 6, since an earlier program would drop them and compute another sum. Until then the dates are in the controller's memory.

## Saying it

The forecast in `status` comes from the function that holds copies back, `waitLeft`. The API gives seconds and not a date, so that no clock can make it wrong.
`Map.FailuresTolerated` is the one place that says what a shard can lose. It gives 0 for a pair, until [pairs have arbiters](zone-and-a-node.md).

## The rule in full

Each of control's two waits, `--replace-after` and `--outage-replace-after`, runs from when control finds the node down, and pauses while the whole cluster is off. It starts again only if that node returns, rejoins all its shards or stays up for `--replace-after`, and then fails again.
