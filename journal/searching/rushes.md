# A rush meets no merge, and the slowest group's queue stays short

**Decisions.** A node that is searched merges its small segments while it is calm, and none in a rush. Overviews always keep their field lists.
A shard's backlog lies midway between its replicas', and its limit halves in a severe overload. A group sets no limit only if it is eight times slower at the same searches.

The real runs were on a Xeon of 32 virtual cores that eight other jobs shared, and whose host took 10 to 45% of the time. They show only large effects.

## Merges

[Early merges](ordinary-job.md#early-merges) began after 12,000 searches of one replica. That is three seconds into a rush of 1,000 jobs a second, so the rush itself started them.
So did a lost zone, on the replicas that took over. After a bulk load, each replica had up to twelve small segments, and a job pays about 25 µs for each.

| change | gain | price |
| --- | --- | --- |
| From five pages a second on any replica, all of a node's replicas merge early, unless it is in a rush or a flood of writes | half an hour has 7.0 segments in place of 10.5, in the model of `merge_early_test.go`, before the rush comes | lines are rewritten 1.9 times on all three replicas, and not on one. After a bulk load of container lines, the first 15 s at 50 jobs a second cost a node 4.5 CPU-s more. A node that nobody searches pays nothing |
| No merge begins in a rush, and one that has begun is dropped | the tenth of a node that a merge took, and its memory, by estimate | the work that was dropped, which had used idle time |
| Work that gives way sleeps | a quarter of a merge's time had been polling | none |

None of the three was measured alone on real nodes.

**Pausing a merge was rejected.** It would keep several hundred MB, which comes out of the cache and the collector's room. By estimate that costs about what the merge itself does.

**Holding merges for ever would be wrong too.** A small segment costs the replica that takes 1,000 jobs a second 25 ms each second, and merging it costs about 75 ms once. So that replica goes on from eight small segments, after 30 s.
The others gain nothing from a merge meanwhile, and wait for twenty, or 15 minutes.

## The field lists

Leaving them out saved 5 to 8% of the work, and made up to a fifth of jobs misses. The model had priced them at a fifth of a job. At 1.1 times the capacity it now serves 99% of it whole, and refuses the rest.

## What the fixes after 30189e7e cost

**Nothing that we could find.** At 1,000 jobs a second 7ca0bd1d had completed 63 to 85%, and 30189e7e 90 to 100%. Between them, admission, the nodes' queue and the choice of merges differ only by one more figure in a reply.
Three nodes with 1M container lines a shard were restarted on saved data, and at once given 600 jobs a second for 13 s. The builds ran in turn.

| | complete | CPU-ms for a job and shard | one node's searches, CPU-s in 10 s |
| --- | --- | --- | --- |
| 30189e7e, on the data that it had loaded | 98%, 100% | 2.57, 2.66 | 7.5, 7.5 |
| 7ca0bd1d, on the same lines as it had loaded them | 92%, 94% | 3.04, 3.06 | 8.8, 9.2 |
| 30189e7e, on its data again | 100%, 100% | 2.63, 2.69 | 6.6, 6.9 |
| **7ca0bd1d, on that same data** | 100%, 100% | 2.61, 2.65 | 7.6, 6.2 |

So the gap follows the files, and not the program that searches them. The barrier took 1.2% and 1.1% of a node, and the gateways' searches 12.4 and 12.5 CPU-s.
A store's first table is sealed at a random size, so each load leaves other numbers of small segments, and other merges due. Merges took 19 to 28% of a node in the first two rows, and nearly all of their misses were jobs without field lists.
Each build loaded once, so this does not rule out that 7ca0bd1d tends to leave worse files. We saw no change to its merging that would.

## The slowest group

On a fleet with robbed machines, admitted jobs waited 0.4 to 1.3 s in one group's queue, and thousands were partial. `TestTheQueueOfARobbedGroupStaysShortInAnOverload` reproduces that with 60 nodes and six gateways.
A robbed machine takes three times as long, and more with its cold caches. Cells have the p50 and p99 in ms, and the partial answers, for one seed. "Before" already had [the first form of fairness](fair-callers.md), whose fault with one slow group lengthened some of these queues.

| scene | before | after |
| --- | --- | --- |
| one robbed machine, at 1.5 times its group's speed | 461, 1,097; 0 | 147, 465; 0 |
| a zone down, and one of a pair robbed, at 2 times | 1,549, 1,794; 414 of 1,171 | 175, 732; 0 |
| both of the pair | 1,617, 1,835; 912 of 1,193 | 308, 719; 0 |
| no machine robbed, at 3 times | 336, 733; 0 | 183, 511; 0 |

As many were served, or more. **The p99 misses 300 ms.** It is the costliest jobs, which drop a class and then get a quarter of the turns.

- **The partial answers came from a rule for sick groups.** A node calls itself slow when most searches take three times what was expected, and a few such groups set no limit. A robbed machine with cold caches does that.
  A gateway now compares the node's work with that of the same search's other shards, which no spread of costs can blur. Under eight times, the group sets the limit again.
- **The gate went by a shard's least busy replica,** but searches stay on the first until its backlog is 90 ms more than twice another's. The midpoint cut the p50 from 328 to 203 ms with one robbed machine, and from 337 to 220 with none, and served 3 to 5% more.
- **The limit leaves room for passing queues,** and in a lasting overload none passes. Limits of 120, 80 and 50 ms served the same number. It halves only once 15% are being refused, so nothing changes below capacity.

| not kept | result |
| --- | --- |
| Moving searches off a replica sooner, from a backlog of 60 ms | cold caches cost up to 14% of the capacity, and a load that had been served was refused |
| Taking turns in order of arrival, from a backlog of 40 ms | the p50 and the p99 both rose |
| Going by the busiest replica | slightly better still, but one very slow machine could then limit its group |
| Counting the last reports of replicas that have all gone silent | no clear gain |
| Needing three searches as proof that a node is slow | a group that was 15 times slower was excused on only some gateways. So the node is believed until searches clear it |

## On real nodes

Three nodes of two cores had 3.6M container lines a shard, live ingest and 1% of stalls. Each run began with 14 or 15 s at 50 jobs a second. Each cell is one run, of 4 to 10 s, and the builds also differ by that hour's work on searches.

| jobs a second | 0.4.0 | with these changes |
| --- | --- | --- |
| 1,000 | 52% complete, at 3.5 CPU-ms a job | **95%,** at 1.9 |
| 1,400 | 530 a second | 1,083 |
| with a node dead, in a later run: 500 | | all |
| 800 | | 718 a second |
| 2,400 | | 773 a second, and none partial |
| 400, from about 2 s after that | | all, with a p99 of 42 ms |

In the later run, none of 15,737 admitted jobs was partial, and none of 795 checked answers was wrong.

## Eight cores

`BenchmarkProcessors` keeps 64 first rounds waiting for each processor, on one shard of 3.6M container lines in range. It has no sockets, barriers or ingest. The builds ran in turn.

| | jobs a second | cores in use | CPU-ms a job |
| --- | --- | --- | --- |
| 2 processors | 1,535; 1,530 | 1.96 | 1.28 |
| 8, before | 5,347; 4,926 | 6.6; 6.3 | 1.24; 1.29 |
| 8, after | 6,053; 5,803; 5,840 | 7.3; 7.2; 7.2 | 1.21; 1.25; 1.23 |

That is **3.8 to 3.9 times,** against 3.2 to 3.5. "Before" already had the first of these changes, which was not measured alone.

| lock | what it did | now |
| --- | --- | --- |
| the workers' | Each turn estimated the backlog from every waiting task, with a map | once an eighth of them have changed, or every 4 ms |
| the same | Each turn closed the gap in the queue, so every other processor fetched 40 KB again. Each step also took the lock to read a time | the last task fills the gap, and the time is atomic |
| the plans' | Each report of progress walked all new plans: 39% of the waiting, with those whom it held up | a map |

Yields that closely follow another are skipped too. What is left of the waiting is mostly the workers' lock, and the memory table's word filters while they are first built.
A whole node with eight cores was not run. Its one reader for each connection, and each replica's lock for barriers, are the next suspects.
