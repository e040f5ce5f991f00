# Sick machines

**Decision.** Each gateway times echoes from the nodes, and control takes out one that is far slower than the others. Clients race probes, and never reads.
Control quarantines a node that is slow, or cut from its peers, by a mark in the map. Each shard's first replica comes from a matching.

## The problem

On 600 machines, one gateway of nine had idle cores, and yet a median of 1.3 to 2 s for a bare fan-out. It kept its ninth of the jobs, and [nothing noticed](../testing/container-fleet.md#the-faulty-gateway).
A dead one would have cost nothing. The fault tool's `sick-*` scenes reproduce that. They have 6 nodes, 2 gateways and TLS, all on three cores beside one or two more such clusters.
A Go client that starts at the sick gateway asks for 50 light pages a second. The figures are for the fault's first 5 s, about 250 jobs, one run each.

| fault | before: p50, p99 ms | not complete | after: p50, p99 ms | not complete | taken out after |
| --- | --- | --- | --- | --- | --- |
| gateway runs 20 ms in each 100 | 91, 269 | 0 | 9, 121 | 0 | 3.4 s |
| gateway loses 15% of packets | 51, 818 | 0 | 5, 127 | 0 | 3.3 s |
| gateway is 200 ms from the members | 502, 1,664 | 78% | 7, 206 | 0 | 4.0 s |
| gateway is cut from the nodes | 502, 1,607 | 100% | 5, 207 | 0 | 2.5 s |
| node is dead | 7, 26 | 0 | | | |
| node runs a fifth of the time | 5, 15 | 0 | 22, 62 | 0 | 42 s |
| node loses 15% of packets | 8, 31 | 0 | 17, 61 | 0 | 45 s |
| node is 200 ms away | 5, 18 | 0 | 7, 38 | 0 | 19 s, with `--replace-after 3s` |
| node is cut from its peers | 9, 28 | 0 | 8, 34 | 0 | 12 s, with the same |

Before, nothing was ever taken out. Searches already went around a sick node, by [hedges and ranking](slow-groups.md), and a barrier already keeps to the peer that last won.
So for nodes only the replacement is new. The two later runs with a p99 near 60 ms shared their cores with two other clusters and a build. Earlier ones had 23 to 30 ms.

## What shows that a gateway is sick

Only the last was built.

| measure | outcome |
| --- | --- |
| its searches' times | A gateway with costlier queries looks sick. One that is out has no searches to recover by |
| nodes are slow while their backlogs are empty | A slow network under all gateways takes them all out |
| how late its timers fire | Misses the network, which was the probable fault |
| **an echo that needs no worker, timed from when it was due** | Sees processors, delay and loss, with or without searches, for 20 small messages a second |

- **The third slowest of 40** shows a loss of about a tenth of round trips, and ignores one pause. But the fault tool then saw a gateway refuse reads 2 s after a cut of 0.8 s had healed.
  So the delay is also no more than the slowest of the last 12.
- **A verdict can still land just after a fault has healed.** The fault tool at first excused that, by waiting for the gateway's own delay to fall, but `available` does not.
  So a gateway begins to refuse only once echoes that were due after the verdict are 50 ms late from two nodes, or stop for 150 ms. `status` may still name it for 3 s. The table above is from before this rule.
- **Silence counts from a gateway's start, and up to 2 s.** At first one that had never reached a node had no delay, so it stayed ready and won its clients' races.
  Without the cap, a gateway that restarted while all nodes were down would make the others look slow.
- **All gateways ask the same node at the same time,** and leave out their slowest node. With random nodes, a cluster in which one in ten is slow would give one gateway a high figure and the next a low one.
- **Control decides,** since a cap on how many are out needs one decider. Its verdict lapses in 5 s, so with control down all serve.
- **A gateway that is slow from its own load** looks well once it is out, and its load may slow the next. So it returns at once if the others get as slow as it was, and otherwise after a wait that doubles.
- **Busy is no use to a client with one URL.** It, and the page, send a header that has the read served anyway. Writes are never refused, since most shippers know one address.

## Clients

Hedging the read itself needs a history and a budget, and one run of the terminal has neither: each costly search would be sent twice. So [probes still race](../bugs/fixed/bug-client-outwaits-its-timeout.md), but from 50 ms,
and `/healthz` now reports the gateway's delay. Without that, a gateway that is far from its nodes wins every race. A read is cancelled before it moves, and moves once. A write is never moved.

At first each read looked at the result only at 50, 100, 200 and 400 ms, and a gateway reported a silence from 250 ms. The p99 beside a cut-off gateway was then 444 ms.
Telling all waiting reads at once, and reporting from 150 ms, made it 207.

Beside a gateway that ran for 30 ms in each 430, `ship` sent a million lines in 3.0 s, where it took 12.6, and stored each once. The median `count` took 157 ms, where it took 289.
With 30 spinning processes on the core of one gateway in three, the load tool's p99 was 87 ms with all complete, where it was 945 with 99.8%. Each is one run, and other changes lay between the two programs.

**What that last run also showed.** Linux runs an idle process promptly, even among spinning ones. So once its clients had left, the gateway's delay fell from 249 to about 10 ms, and it was never judged slow.
A client that neither leaves nor heeds `/ready` kept it loaded. It was then judged slow twice in 14 s, and refused 17% of all jobs as busy.

In an overload of 900 jobs a second, of which 9% were refused, no gateway was judged slow, and each of three got 6,020 requests, give or take one.

With six nodes, and all the traffic on one gateway of two, none was taken out by a bulk load, six exports, a rolling restart or a stop of every node. Nor by 400 jobs a second, while the gateways had a core apart from the nodes.
But where it shared three saturated cores with the nodes and the load tool, at 250 jobs a second, its delay reached 206 ms against the other's 21. It then stayed out,
since its heavy clients had one URL and were served as a last resort. Plain HTTP readers of that address got 429 for 94% of their counts.

So being out and refusing are now apart. Control's verdict still fails `/ready` and sets the header. But a gateway refuses nothing once five echoes in a row have been quick, so a healed one no longer waits out its probation.
Nor does it while it serves over 10 last resorts a second, unless it is cut off: that load will not leave, and admission shares the gateway fairly.

**Limit.** A packet lost between the client and a gateway stalls one read while the probes pass. Control cannot see that link either.

## What shows that a node is slow

Gateways compare each first round with its search's median, and control needs most of those that have been searching to agree. Two rules failed on real processes, each leaving a starved node in place for 90 s:

1. *Most of its rounds are late.* A hedge ends the round before it is late, so the worst rounds gave no sample. A loser is now judged by when its node next speaks.
2. *A fifth are late.* A silent node is passed over, so it was asked mostly while it ran. It was reported, but not for 30 s on end, as far as we could tell. A round that passes over an overdue node now counts as late.

In the hedging model, the rule names all 4 of 120 machines that are 5 times slower, and none of those up to twice as slow, with stalls or in a threefold overload.
A saturated group of three is named whole, which is why control blames no node whose fellow is late too. Without searches, no node is found slow.

## Quarantine

[Three earlier fixes failed](../bugs/fixed/bug-unreachable-node-is-kept.md), each of which gave the planner a new way to drop a member. This one only changes what the planner sees: an isolated node is down, and a slow one has a slow disk.
Both paths were already simulated, and neither can lose a saved line.

An empty node has no symptom. So an isolated one and all the others dial each other, and it returns when every pair connects. A sample of them would let a node that is cut from only its fellows return, and its copies hang.
A slow one has no such test, and is tried again after an hour, or when it restarts. A machine that stays slow thus costs a few copies an hour.
The map has the run that was slow. While only the controller knew it, a reboot that took the controller too went unnoticed. A new controller still starts the hour again.

## Which replica is asked first

Each shard took its least used replica, in order. That is perfect for groups of three, but not once growth and repair have tangled them. On 200 random layouts of three replicas a node,
it always gave some nodes two shards: 2.9 of 30 and 63 of 600 on average. That may be why the busiest of 30 machines did twice the median's work, but we have not checked it on that layout.
Augmenting paths give every node exactly one, in 3 ms for 2,000 shards.

A dropped member now keeps its place in that order, so no other shard changes its replica. Searches alternate between its two survivors.
With one node of three killed, at 40 jobs a second and with a core each, their processor times were these, in two runs.

| the dead node's searches go | the survivors' hundredths of a second | p99 ms |
| --- | --- | --- |
| to one survivor | 233 and 148; 287 and 168 | 32; 36 |
| **to each in turn** | 195 and 194; 234 and 231 | 33; 40 |
| by a hash of the query, for its caches | 250 and 247; 261 and 252 | 31; 40 |

**Shedding by speed was tried, and not kept.** A node gave a share of its searches to a fellow, rising with how much slower it was. The model had 30 machines that differ by up to two times. These are p99s in ms, one run each.

| the quickest machine's load | a second replica costs the same: sticky, shedding | it costs twice as much, being cold |
| --- | --- | --- |
| 15% | 132, 139 | 151, 164 |
| 35% | 309, 251 | 310, 372 |
| 50% | 1,007, 987 | 1,389, 1,085; but 97.4 and 96.1% complete |

A cold replica does [cost 2 to 3 times as much](../../docs/performance.md). Load now leaves a machine [by its usual backlog](balance.md).

## The rules in detail

**A gateway** times an echo from a node 20 times a second. Its *delay* grows when it lacks processors, or its network is slow or lossy, and not with the cost of queries.
Control judges it slow once its delay has been over four times the other gateways', and 50 ms more, for 3 s. It then fails `/ready`, refuses reads as busy,
and shows in `status`. Point a load balancer's health check at `/ready`. The terminal, `ship` and the [Go client](../../docs/client.md#failover) leave it sooner by themselves, if they have several URLs.

| A slow gateway | |
| --- | --- |
| still serves | writes, `/api/v1/probe`, and reads with the header `Shardlight-Last-Resort: true`. The page sends that, and so does a client with no other gateway to try |
| refuses no read | once 5 echoes in a row have been quick. Nor while it serves over 10 last resorts a second, unless it is cut off from the nodes. It still fails `/ready` |
| returns | after it has kept up for 3 s, which each relapse doubles, up to a minute. At once if the others become as slow, and in 5 s if control is down |
| is one of | a third of the gateways at most, or one of two. A lone gateway is never slow |

A gateway that is slow only under load is not judged slow once its clients have left it. A script with one URL should send that header. Give `--distant` to a gateway that is meant to be far from the nodes.

**A node** that is slow, or does not reach its peers, is passed over by searches within a few replies. Control then *quarantines* it, and `status` says so.

| The node | Quarantined after | Its replicas | It returns |
| --- | --- | --- | --- |
| is missed by its fellows, which hear each other | 10 s | are repaired as a dead node's are | once it and all other nodes can connect to each other |
| takes over 2.25 times as long as the median node, and 10 ms more, for most gateways | 40 s, if its shards are healthy, few other nodes are slow, and its replicas can move without leaving a zone | are copied, and then swapped | when it restarts, or after an hour |

At most one node in 20, or one in all, is in each kind of quarantine. If many nodes are cut from their peers together, none is.

### The Go client

It also leaves a gateway that is merely slow. If a request has waited 50 ms, and its gateway's probe is slow too, two other gateways are probed.
A probe's time includes the delay that the gateway reports to its nodes. If the first takes over four times as long as another, and 50 ms more,
later requests go to the other. So does a read in its first second, once. A write or a running tail finishes where it is.

| The gateway answers neither the request nor a probe | Then |
| --- | --- |
| a read, for a quarter of its timeout (0.25 to 1.25 s) | all other gateways are probed. The read is cancelled, and goes to the first that answers, with its whole timeout |
| a read, with no other gateway answering | it fails 1 s after its timeout, or 2 s with several gateways, and after 20 s of silence at most |
| a tail or any other request, for 1.25 s | it goes to the next gateway. With nowhere to go, it fails after 20 s |
