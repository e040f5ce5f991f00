# Control

**Decision.** Control is embedded etcd and one elected controller. It keeps the map as one value, and is on neither data path.

## The problem

Something must issue each shard's epochs, once each, and plan repairs. It must be
on neither the write nor the read path, survive a minority of its disks being
lost or rolled back, and serve 1,000 nodes. Only embedded etcd was built
(bf27494). The choices below are about how to use it.

## One value, and no clients

The whole map is one etcd value, changed by compare-and-swap on its revision. The
controller runs on whichever member leads etcd, so there is no second election,
and two controllers that overlap cannot both commit. Nodes never talk to etcd. A
lease for each node would put liveness in the replicated log, and a watch would
send every change to everyone. Instead they heartbeat to the controller, which
keeps that in memory, makes at most ten maps a second, and sends deltas: at once
to the nodes that a change concerns, and within 5 s to the rest.

The price is a new controller that knows nothing. It waits up to 8 s for nodes to
find it before silence counts. When a cut zone took the controller with it, the
shards shrank 15 s after the cut, at 600 nodes and at 1,000. Searches do not wait
for that: under load at 600 nodes, all 473 were complete, through a killed machine,
a destroyed one and the cut.

Idle, with TLS and on a busy machine, the controller took 0.09 cores at 600 nodes
and 0.17 at 1,000, and a whole node 0.002. So heartbeats stayed at one a second.

## Learners

Raft assumes that a disk remembers. A member cannot tell that its own is an old
copy, so whenever a quorum runs without it, it gives up its ID and its data and
is added again as a learner. That costs a second or two at each restart. It also
opens a window in which three members have two voters, and most faults found in
control came through that window or the one beside it, a member that resumes
because it sees no leader.

| fault | found by | fix |
| --- | --- | --- |
| `status --wait` passed while a member was between removal and promotion, so a rolling restart could lose the quorum | a test on real processes | ask the members themselves (a807365) |
| it still did: a new learner calls itself a voter until it has applied its own admission | growing to five members on shared cores: 9 of 12 batches of 5 runs failed | compare etcd IDs (88605d6); then 32 of 32 |
| one disk wiped while another member was a learner: no leader ever again, and too few empty disks to found anew | the fault tool, once in 950 faults | a member whose voters are half gone gives up its data (88605d6) |
| that fix left the learner out for good: a learner never times out, so it kept naming the dead leader | the fault's own steps, 6 times of 6; the new test had passed, since it reached the state another way | trust a leader only while it answers as one (12304f1); then 5 of 5 whole in 13 to 14 s |
| power lost 1 to 3 s after a rejoin: etcd panicked at every later start | the fault tool on real disks, 5 rounds of 12 | data counts only once synced and marked, and a panic in etcd discards it (8d6b2e4); then none in 128 faults |
| an old disk resumed, and met a leader that had been out of reach: a panic | random kills and roll-backs | wait for a leader in doubt to step down (8d6b2e4), which was not enough; drop the data and re-execute (cccc6ef) |

The power-loss panic is probably a rename of etcd's snapshot that is not followed
by a sync of its directory. That was not confirmed, so the fix does not rely on it.

All of these fixes lean on one property: etcd's data is expendable. A node saves a
map before it acts on it, so the controller can rebuild the map from the nodes.
The first version took the first map that was offered, and once in about 300 rounds of
random damage that lost a retention setting which only the gateway had heard. It
now listens for 3 s, and nodes save settings at once (8d6b2e4). With that commit,
2,567 random kills, pauses, wipes, roll-backs and starts, in 300 rounds, always
ended whole and with the last setting, in 21 s at worst. One member exited on
the way, with the last panic in the table.

## Finding the controller, and handing over

The first agent tried one address after another, with a new TLS connection each
time. With 200 nodes and no quorum, the surviving member spent 2.7 to 3.2
CPU-seconds in 10 s. Asking every address at once, over connections that stay open,
it spends 0.85 to 1.06 (bb9f177; three runs each, alternating). That commit blames
the handshakes for 3 CPU-seconds at start-up too, which was a wrong guess or only
part of the truth: 1,000 nodes still cost each member as much afterwards.

A controller may lead etcd and yet be out of every node's reach. After 16 s with no
heartbeat it hands the leadership on (08112b0). A member that stops does the same
itself, since etcd's own way waits many seconds when the others are stopping too.

## The horizon

If each node deleted by its own clock, one stepped clock would empty a replica, and
its peers would hand the lines back. So control publishes one horizon. It trails
the earlier of the controller's clock and the nodes' median, and moves at most 1.25
times as fast as the controller's monotonic clock. At 1.0 it could never make up for
an outage of control. In the test, with every clock a year ahead, a day moves it 30
hours.

Arrival times need a floor, or a gateway with a slow clock would have its lines
deleted at once. The first floor was the horizon plus the retention, which jumps
into the future when the retention is raised. The map now records the time that the
horizon last trailed (e9e7d3c).

## The rules in detail

| after this long | control does this |
| --- | --- |
| 3 s for a node that stopped, and about 6 s for one that is paused or cut off, if its peers miss it too | shrinks its shards to the other two replicas, each of which then holds every saved line |
| 3 s for a replica whose disk is empty, damaged or refusing writes | does the same for that shard |
| the node's return | takes it back once it has caught up |
| 30 s more (`--replace-after`) | copies its shards to other nodes. If the node returns with its files before a copy ends, control drops that copy, but only the first time |
| no wait, for a dropped node that has a slow disk, or has failed 3 times in 5 min | copies its shards to other nodes, and takes it back only if there are none |
| 30 s (`--replace-after`) of a slow disk: fsyncs of 200 ms or more | moves its replicas to quicker nodes, if there are any |
| 3 s with two of a shard's disks full | copies the shard to a node with room, and then drops a full replica |
| 3 s with one disk full and another member dead | drops the dead one, and copies the shard to a node with room |
| 15 min (`--outage-replace-after`) in place of the 30 s, when over 2 nodes and over a fifth of them are down | copies their shards into the remaining zones; `shardlight admin drain --down` starts it at once. Copies into a fourth zone start after the usual 30 s, at the pace of planned moves |
| 30 s since the last of those nodes to return, once most have | replaces the stragglers |
| 10 s with no node coming or going | evens out the load, and spreads shards over the zones again |

A node takes part in at most 3 copies at a time. Planned moves are held to 2 a
node, and to one for every ten nodes in all. Each node copies at most
`--repair-mib` a second. A planned move copies first and then swaps, so the shard has three members throughout.

These times count only while the shard's other replicas are heard. So a controller that was paused,
cut off or newly elected starts no repairs because of it. A new one acts as soon as each member of a
shard has reached it or is missed by its peers, and after 8 s at the latest.
If a fifth of the nodes go silent together, that does not count towards any one node's 3 failures.

A node is replaced only if both control and its peers miss it. `status` names the other cases:

| who still hears the node | what happens | what to do |
| --- | --- | --- |
| control | searches and writes go around it | open its port, correct its `--advertise`, or stop it to have it replaced |
| a peer | it goes on serving, and the load is not evened out meanwhile | check its `--control`, and the network to control |

The controller suspects that it is the one cut off if it misses many nodes that their peers still hear: over 2, and over a fifth of all. It then waits 30 s
before it drops any silent node, and after 16 s it hands its job to another control member.

## Speed with 1,000 nodes

On 32 shared cores of an AMD EPYC, with other work running, at or shortly before commit 843c497.

Control, with 1,000 empty nodes in 5 zones as real processes, from
`go test ./internal/cluster/control -run '^$' -bench ZoneOutage -benchtime 1x`. The ranges
cover three runs.

| step | seconds | the controller's CPU-seconds | MB of maps sent |
| --- | --- | --- | --- |
| start, until every shard is healthy | 3.7 to 7.6 | | |
| idle | 10 | 1.8 to 2.1 | |
| 200 nodes are killed, and their shards shrink | 3.9 to 4.3 | 1.0 to 1.2 | 13 to 31 |
| they return | 1.7 to 2.9 | 0.7 to 0.8 | 24 to 28 |
| they are replaced, after `admin drain --down` | 2.1 to 2.8 | 0.9 to 1.1 | 56 to 57 |
| the controller is killed, and another takes over | 2.2 to 2.6 | | |

The controller took at most 171 MB. In four more runs, at a load average of 400 to
900, a start took up to 59 s and a step up to 35 s, and two runs had not finished
after 110 s.
