# Where slow acknowledgements wait

**Decisions.** A batch waits for a stalled member of a pair for half as long again as that node's stalls have lasted, and a receipt does not wait at all.
An acknowledgement says in `Server-Timing` where it waited, and `load report` divides the median and the slowest 1% among the sender, the network, the gateway, the nodes and the gateway's disk.

## The problem

With a zone down and one more node away, the p99 must be 300 ms. On [477 machines](../testing/where-the-time-goes.md#release-060) it was 1.2 s, and 1.9 s in one calm stretch. Nothing said where the time went.

## What the parts showed

Eighteen nodes and two gateways shared four cores, with 100 senders. A zone was stopped, and single survivors paused for 3 s in every 7.

| during the pauses, one run each | p99, worst ms | the slowest 1%: nodes, the gateway's disk, all else |
| --- | --- | --- |
| on a disk that others were using | 817, 1,078 | 745, 163, 5 |
| in memory | 75, 133 | 84, 1, 16 |

So a pause by itself costs about 110 ms, as designed. The first run had two other causes.

1. **The shared disk stalled for three seconds,** for every node and gateway at once. Nothing can go round that.
2. **Two of the five pauses cost a whole second.** A node that has once come back from a short stall [is waited for](../searching/first-round-diversions.md#second-copies), so that its batches get no second copy. That wait was a second, however short the stall had been, and it was remembered for five minutes.
   On robbed or crowded machines most nodes have had such a stall.

## The change

The wait is now one and a half times the node's longest recent stall, up to a second. A node whose stalls grow causes second copies a few more times, until the longest is known.
Half of the writes are receipts. No count covers those, so their second copies cost nothing, and they neither wait nor use up the allowance for copies.

Twelve nodes ran as above, in memory, after each of the four that pause had stalled for 170 ms. Each pair of runs shared the machine, and no answer was wrong. The two changes were not measured apart.

| three runs of 2,800 requests | before | now |
| --- | --- | --- |
| p99 ms | 152, 118, 69 | 111, 77, 61 |
| worst ms | 1,075, 1,076, 1,040 | 274, 257, 229 |

A node that has stalled for over 200 ms still makes its next long pause cost the batches in flight over 300.

## What this does not explain

On the fleet, one node has 0.6% of the batches, and only those in flight wait. So this is not the fleet's p99. These are the suspects, which the report can now tell apart:

- **A robbed gateway.** One of six lost 45% of its time in that stretch.
- **The largest requests.** The slowest 1% of 4,000 senders are 40. The generator's 40 largest send 3 to 8 MB each, all within the same 10 ms. The report gives the mean lines of the slowest requests.
- **The gateway's disk.** Every acknowledgement waits for [its marks](../cluster/rollbacks.md) to be synced there, for up to a second, and that disk has no second to race it. We left that, since a shorter wait gives up evidence of rollbacks.
