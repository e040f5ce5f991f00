# Slow, full and unreliable nodes

**Decision.** A gateway leaves behind a replica that lags alone, and still waits when a whole shard lags. A node times its own
fsyncs and says when they are slow. Control waits for no slow or unreliable node, and copies a shard off full disks before it
drops one. Each node holds 4 MiB of ballast, so that a disk that is full to the last byte can still store a new epoch.

## Measured

Real processes on a busy 32-core machine, with their directories on tmpfs; one run each, before at b2e3646 and after at aa15985.
`strace` delayed one node's fsyncs. The load was `load run --shape container --rate 12000 --duration 30s`, on 3 nodes and 3 shards.

| one node of three | acknowledgement p99 | lines saved a second |
| --- | --- | --- |
| fsyncs take 400 ms, before | 17,651 ms; a quarter of the requests were never acknowledged | 6,366 |
| fsyncs take 400 ms, after | 34 ms | 11,980 |
| is dead, after | 25 ms | 11,812 |
| is well, after | 29 ms | 11,819 |

| case | before | after |
| --- | --- | --- |
| a node returns with fsyncs of 1 s, beside a spare | still there after 80 s, in epoch 32 | replaced in 4 s |
| two 96 MiB disks fill 8 s apart, and the first is freed | no write in 60 s | writes in 3.3 s |
| two fill together, and one is freed | writes in 0.4 s | at once |
| two fill together, and three empty nodes join | no write in 60 s | writes in 0.9 s, healthy in 35 s |

## A slow replica and an overloaded shard look alike

Gateways wait for the third replica on purpose: under overload, one that is left behind costs far more to repair than to feed
([overload](../replaced/overload.md)). A slow disk got the same patience, and its pacing notices made that endless.

| option | outcome |
| --- | --- |
| a fixed limit on each wait | only reasoned about. A 400 ms fsync never reaches it, and holds every window |
| go around a node that replies 200 ms after the other two | only reasoned about. In a flood the slowest of three equal nodes always does |
| go around a node that has held batches for 0.5 s in all, unless a fellow has too | kept. It needs no diagnosis, so it covers a slow processor or link |
| the node says that its disk is slow | kept beside that. Alone, the rule above goes back to the slow disk's pace whenever a burst strains the other two |

The third option corrects itself. If the shard is overloaded, going around one node fills the others' windows, and then all are obeyed again.
**At first it did not.** The waiting batches had passed the other windows long before, so they all went at once: 2,000 of 2,000 in the model.
They now start over. In a real flood of 2 million lines on 4 busy cores, the rule gave 41,600 lines a second twice, and without it 30,000 and 40,700.
Repair fetched 57 batches against 49, in the first pair of runs.

Slow means three fsyncs in a row of 200 ms or more, over at least a second. Probing every disk every second would cost 600 fsyncs a second on a
one-machine cluster, so a node times the syncs that it makes anyway, and probes only while its disk is slow or in doubt.
Where all three of a shard's disks are slow, it counts as healthy, or `status --wait` would never pass on slow hardware.

## Repair that waited for the wrong node

A returning node always displaced the learner, and each return began the grace again. Three rules bound that:

- A node that has lost its files displaces nobody. One that has them does so once, until the shard is healthy. Counting failures alone
  would miss a loop whose period is longer than the memory of them.
- After three failures in 5 minutes, or with a slow disk, a node is the last resort.
- If it is the last resort, a slow member gets a minute to prove itself, not 3 s. In the planner's model it had gone through 249 epochs in 5 minutes.

## Full disks

Freeing one of two disks worked if they filled together. It failed if the first had been dropped meanwhile: taking it back needs a new epoch, which the
other full disk must store. That disk had by then used up the zeros at its log's end, copying batches that the one good disk had taken and nobody had acknowledged.
So there are two changes. Gateways stop feeding the good disk, and a log may draw on ballast. In the simulation the first alone is enough when
little is in flight as the disk fills, and not with 20,000 lines.

Dropping the full member without its consent was only reasoned about. It is what `accept-loss` does, and it is unsafe unless the node is gone for good.
The ballast is small because `up` may run 600 nodes on one disk. If more than 4 MiB is in flight as the second disk fills, that disk needs some room too.

With two full members of three, the planner dropped neither, and started no copy since the shard had three. It now copies first. Dropping first is less code, but a
fleet whose disks fill together would be cut to pairs faster than it could copy. A shard with one full member and one dead is left alone: if the full one could not store
the epoch, searches that work would stop.

## Planted bugs

Every fault of the simulation used to end by itself, so a cluster that only waited passed. A third of its recovered clusters now get one that lasts.

| bug | seeds to find it |
| --- | --- |
| a slow node is not shunned; replicas stay on a slow disk | 25; 25 |
| a slow node that has no substitute is dropped | 6 |
| a crash loop is waited for | 29 |
| an empty node displaces a learner | not in 1,500 of random faults; 2 once a lasting fault aimed at it |
| full disks are not relieved; the ballast is never given up | 85; 23 |

The simulation's batches are too small to fill a window, so the gateway's rules are held by the models in `internal/write/ingest/laggard_test.go`.
