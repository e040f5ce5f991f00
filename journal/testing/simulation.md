# Simulating the real code, goroutines included

**Decision.** The simulation runs the product's own code on a fake clock, network and disks, from one seed.

## The problem

The protocol model checks abstract replicas, and the fault tool makes a few faults a minute. Between
them lay the real code under millions of fault orders, with exact replay. The replica, router, scatter,
merge and planner are state machines, and are easy to drive. But much of what decides an answer is in
their drivers: which shards a page calls answered, the two passes of a count, cursors, a node's
snapshot after its barrier. Those use `time.Now`, goroutines and `wire`.

## Options

| option | outcome |
| --- | --- |
| State machines only, with the drivers written again for the test | Not built. It would test a copy of that logic. The one wrong answer that we found was in a driver |
| Pass a clock and a sleep into `search`, `fanout` and `serve`, and run them as coroutines | Not built. It changes every call of the clock in the hottest code, for a test's sake |
| Whole processes under `testing/synctest`, on in-memory sockets | Not built. `synctest` fixes time but not scheduling, so a seed would not replay, and a process could not be paused |
| One event loop inside a `synctest` bubble, waiting after each event until all goroutines block | Chosen (6ea2d2f). The product needed one seam of 60 lines, `wire.Fake` (2b2ddf7) |

Replay is exact because each event wakes at most one goroutine that matters. That has a price: a
gateway runs one search at a time, since a broken connection would wake two. We had feared the cost
of the bubble. Moving its clock was 8% of the profile, and the scheduler about as much again.

Each seed has its own third of the faults and its own speeds. With every fault in every seed, the
cluster would seldom be well enough to reach a rare state. The three weathers exist because the
demands differ: only under one fault can every search be required to be complete, and only with one
hurt disk can recovery be required with no operator.

## What it found

| seed, commit | finding | fix |
| --- | --- | --- |
| 3884, 6ea2d2f | A new gateway with a wrong clock, which heard no node in a quarter of the deadline, resolved `from=5s` by its own. The nodes then connected, and answered for that range. 8 seeds in 4,000 | It is refused as busy (04e4add) |
| 3337, 6ea2d2f | A forming shard went on with one member, which restarted and could never be proven. Every node was up, and nothing had been lost. 1 in 4,000 | Silent members are replaced (1130f3a) |
| 1016817, 3908fea | Expiry deleted a segment while the log could not be written. After a crash that looked like damage, and with another replica rebuilding the shard needed an operator. 1 in about 20,000 | An empty marker file goes first (f78f9b5) |

No seed lost a saved line, or found fault with the replication protocol.

## Where the simulation was wrong

- **It missed two bugs that the fault tool found.** Its checker excused a partial count for a diverted
  batch whose home was missing, because we had read that exception in the code and copied it. It also
  stopped checking "now" once any clock had stepped. Both excuses are gone (d632d71), and both bugs
  are now planted ones. A checker must be written from the interface.
- It aimed faults at moves before the cluster had first been healthy, and then waited for that.
- It counted a damaged log as repaired when the rewrite had failed.
- It added a hung disk's wait once for each queued job, so that a hang outlasted the minute for recovery.
- Its operator could accept a loss the moment that the faults ended. It now waits 8 s.
- It judged a page thinned by its second scan against the whole range, and not against the page.
- A heap target of eleven times the live size fed on pooled buffers, and reached 5 GB a process.

A second, model-made review checked the five corrections after the first.

- The first three were faults of the harness, and no demand fell. Before the damaged log's correction, seed 8140 at
  18e096a asks for two copies while a disk is still hurt.
- The operator's wait was not shown to be needed: without it, no recovery failed in 10,000 seeds at 18e096a, nor in
  12,000 on later code. It also left a hasty acceptance untested. Odd seeds now have no wait, and every check.
- The thinned page was wrongly accused: seed 1002420 found 29 lines, and delivered 28. But the correction excused any
  short partial page of that kind. A line may now wait for the next page only if enough undelivered lines come before
  it to have filled this one.

## Seed 8804: a storm with two hurt disks

At 108b9c6 a shard had members n2 and n3, and n1 had reported itself ready as the learner. Control paused.
n1 found damage, and could not finish its repair because n3 was down. n3 came back empty. Control woke, and
added n1 on the old reports. The two lost members awaited each other, though n2 held every line.

Two of the shard's disks were hurt before either was rebuilt, which is the documented case for `accept-loss`.
A storm must not do that. It did, because it counted a learner's disk as mended once the damage was discarded.

We first looked for a fix in the system.

| option | outcome |
| --- | --- |
| Control distrusts reports from before its own pause | Not built. It would hide this seed, and leave the window. `TestALearnerIsAddedBeforeControlHearsOfItsLoss` strands the shard with no pause: both disks go while the learner's last report is on record |
| Ask the learner again before adding it | Not built. That answer ages in the same way |
| The intact member proves both lost ones | Not built. It is safe only if the added one was never proven, and an emptied disk cannot know that. The intact member would have to store it and send it, under a new rule in the model |

So the test changed. A hurt disk now stays hurt while its learner is lost and control has yet to hear so.
Once control has heard, the storm goes on, and `TestALostLearnerIsNotAdded` requires recovery with no operator.
The count of copies at an acknowledgement keeps the old accounting, so it demands as much as before. At first it did not
quite: a review found that two overlapping hurts switched it off by the new one.

In seeds 0 to 14,999, the old rule would have let a storm or fair weather hurt a disk 37,990 times. The new one
withheld 15 of those, in 11 seeds. In one disaster it made the two hurts count as overlapping. The case itself is still checked:
the first script forces it, judges every answer, accepts the loss, and requires three copies of every saved line.

## Two failures in 100,000 fresh seeds

**7131957825 was a wrong answer,** which the first release had too. A page too large to hold is found by its keys, and then streamed by a second scan.
Four of its 31 lines had never been acknowledged. After a hedge, the second scan ran on a replica without them, and the page came back
complete with 27 lines and a cursor. A client that takes a short page for the last would have missed saved lines.

We had allowed for lines that arrive between the scans, and not for lines that go. The page cannot be topped up, since its oldest
lines are sent first. Keeping both scans on one replica would give up hedging, and still need this case. So such a page is now partial,
with every shard missing, as any of them may hold the next line. Its cursor is good. The fault tool could not have found this: its pages are small.

**7131937317 we took for the test's fault,** wrongly (below). A node came back with an emptied disk that was also failing, so its store did not open until a retry
1.5 s after the disk healed. The hasty operator accepted a loss in between, and the test then blamed the cluster for needing one. We made the operator wait for
running nodes to open their stores, as for their connections (a7df901).

## A review of those two changes

This review was model-made, at c56e6f6.

**The operator's wait (a7df901) is as strict, but does not go far enough.** The old test was wrong: seed 7131937317 fails with the old
operator, and recovers with none. Of the 4,961 disasters in seeds 0 to 29,999, the wait held the operator in 11, for at most 1.55 s, and
changed one history. The same number, 1,677, accepted a loss. With the retry of a failed open removed, all 18 seeds that kept the operator
waiting failed, as did 7131937317.

**The short page's fix (ec4c0ce) is right, and leaves two faults.**

- If any shard is missing from the second scan, the page is not called short. A shard that lost unsaved lines is then listed as answered,
  with 998 of its newest 1,000. The page is partial, and its cursor is good. The simulation's checker excuses this.
- `takeMark` walks every mark of one timestamp for each line that arrived between the scans, which breaks promise 4. On real processes
  with no fault, `newest=200000` over keyed lines of one timestamp, with more arriving, took 3 to 16 s of a 2 s deadline and ended
  with no summary, 6 times in 6. With distinct timestamps it took 0.2 s. This is older than the fix.

The fix also rewrote the line that the planted bug "a later page forgets a gap" edits.

Seeds 7131957825, 7131937317 and 8804 pass. Two of 100,000 from 13,966,335,895 fail:

| seed | failure | cause |
| --- | --- | --- |
| 13966412769 | a shard needed an operator | The hasty operator accepted a loss 2 ms after a store opened, before control had heard. No disk was hurt, and the seed passes with a patient operator. Control counts a node that is up, and has yet to report a shard, as silent, so it offers `accept-loss`. The same happened in 7131937317 |
| 13966385845 | a write was refused in fair weather | A loss of packets that ended 8 ms later held a gateway's message for 6.2 s, since retransmissions are drawn at sending. `settled` overlooks a stuck connection, so a second node's disk was hung meanwhile |

A separate client read 12,114 `newest` pages from five real nodes under ingest, through 113 kills and 124 pauses. Of those, 11,120 were over
16 MiB, and 6,697 followed a cursor. No saved line was missing, repeated or out of order, and no complete page with a cursor was short.
13 pages were partial because unsaved lines had left them. 15 passed a deadline of 150 ms, by at most 33 ms at the client.

What came of it:

- **The marks** (048bba6). Whole keys would be exact and simple, and take 80 MB for the largest page, of a pool of 96. A sorted list of hashes needs a sort that no
  deadline can interrupt, and a Go map at least twice the memory. We built none of those. Hashes now lie in runs of 32 under each run's first key. A look-up reads one
  run, and a line takes 10 bytes, down from 16.
- **The short page** is short whatever made it so. The checker's excuse is gone, which makes the test stricter.
- **The operator's wait is gone too** (29f11ab). It hid a fault in the product: a slow start beside one dead node invited an operator to accept a loss for good. A shard
  is no longer stranded while a running node has yet to report it. Both seeds pass with the first, hasty operator.
- **Fair weather** promises one fault at a time, and 13966385845 had two on its only shard: no write could have succeeded. It now waits while a message is held for
  over a second by a fault that has ended. That happened in 135 of 30,000 seeds. Storms are as they were.
- `go test` now checks that every planted bug still applies.

## A review of what came of it

This review was model-made, at a099c85. The five seeds above pass, as do 100,000 from 1,401,858,690, and all 40 planted bugs are found.

| change to a test | verdict |
| --- | --- |
| fair weather's wait (29f11ab) | The old test was wrong: without the wait, 13966385845 hangs a disk while a lost packet is still held, and fails. 478 of the 100,000 seeds waited. The new one is as strict, except that demands which a planned move had suspended stay so during the wait. That happened in 1 seed, and all pass with the demands restored first |
| no wait for unopened stores (29f11ab) | Stricter. With the old rule for a stranded shard, 13966412769 and 7131937317 both fail |
| no excuse for thinned pages (048bba6) | Stricter. The updated planted bug is the same bug, and is found in 33 seeds |
| only legal queries (e568ab4) | As strict. Refusing a query over the stated limit is right, and any other error still fails. None of 13,530 draws was repeated |

It found no wrong answer in the marks, the stranded rule, streamed counts, counts in pieces or matches that pause. It found two faults:

- **A plan keeps every matcher that it has had at once.** Pausing raised that number from one a core to over 64, and a node caches 64 plans.
  On 16 lines, 48 large expressions, each asked 64 times at once, took a node to 4.8 GiB. Its size had not fallen 10 s after the last reply.
- **A tail cannot pass a batch that takes longer to match than a round's 0.9 s,** since each round starts it again. It lists the shard as missing, so nothing is skipped silently.

A separate client checked four real nodes under ingest, through 19 kills and 20 pauses. No reply was wrong, or over 10 ms late.

| asked | result |
| --- | --- |
| 361 counts by a million values, or by values of up to 9 KB, with deadlines of 20 ms to 1 minute | 106 complete, exact and within `unlisted_at_most`. No partial one was too high, and the gateway cut 89 of those short |
| 112 costly expressions, each after up to four cancelled or short attempts | all complete and exact |
| 2,730 plain searches beside those | all complete |

With 100 costly queries at once, no answer was wrong, but only 8 of 38 plain searches were complete.

A plan now keeps four matchers: the same client took a node to 820 MiB, with over 40 expressions. Fair weather restores its demands before it waits. The tail's limit is stated in the manual.

## Teeth

We guessed that checking what clients see would be enough. It found 25 of the first 37 planted bugs in
220 seeds, and missed those in the quorum rule. A batch acknowledged with one copy is usually
repaired within half a second, before a second fault and a search can expose it. So the simulation now
counts copies at every acknowledgement, runs barriers just after it on any replica, and has faults
composed for the known hard cases (750b96a). Ignoring incarnations went from unseen in 220 seeds to
found in 4.

Two of the 37 were withdrawn as harmless to the promises: a leaving member that answers still needs a
barrier with a member, and never undoing a stuck shrink costs only time. A third, moving the summary's
reserve past the deadline, was replaced by a later deadline: exclusion at four fifths hid it.

At 2086848 it finds all 40. The table counts seeds from 0 up to the first that fails, and that passes
without the bug. These are single draws: the last row took 1,208 seeds on an earlier commit.

| planted bug | seeds | what failed |
| --- | --- | --- |
| one confirmation acknowledges | 1 | promise 1 |
| a confirmation does not wait for the fsync | 1 | promise 1 |
| the log is not synced | 1 | promise 1 |
| a diverted batch is not marked | 1 | promise 2 |
| a retry is stored again | 1 | promise 2 |
| a listing shows what is not durable | 1 | promise 1 |
| a last resort counts as an answer | 1 | promise 2 |
| the merge repeats a diverted line | 1 | promise 2 |
| a count ignores the home shard's verdict | 1 | promise 2 |
| an overloaded gateway acknowledges | 1 | promise 1 |
| an incarnation ignores what peers know | 2 | recovery |
| a line that does not fit is skipped | 2 | promise 1 |
| no barrier | 3 | promise 2 |
| a search shares a barrier in flight | 4 | promise 1 |
| a barrier does not fetch | 4 | promise 1 |
| an unproven peer vouches | 6 | promise 1 |
| cursors survive damage | 6 | promise 1 |
| a search runs past its deadline | 8 | promise 4 |
| a slow reader is not cut off | 10 | promise 4 |
| an intact disk starts proven | 13 | promise 2 |
| a failed fsync counts | 21 | promise 1 |
| one node's clock is enough | 23 | the time range |
| a diverted copy tightens the cut-off | 26 | availability |
| a later page forgets a gap | 27 | promise 1 |
| a count drops a diverted batch whose home falls silent | 27 | promise 2 |
| a quorum may span epochs | 39 | promise 1 |
| superseded confirmations count | 43 | promise 1 |
| the merge does not wait for a watermark | 44 | promise 1 |
| a barrier may span epochs | 45 | recovery |
| two lost replicas prove each other | 56 | promise 2 |
| an accepted loss is not recorded | 56 | promise 1 |
| a shrink commits at once | 70 | promise 1 |
| a proof needs only one peer | 85 | promise 1 |
| an unproven replica answers | 98 | promise 1 |
| a hedge's loser is heard | 109 | promise 2 |
| a new gateway trusts its own clock | 117 | the time range |
| a proof leaves out the leaving member | 195 | promise 1 |
| confirmations from before a diversion count | 265 | promise 1 |
| an added member keeps an old proof | 764 | recovery |
| a cursor survives its peer's rollback | 3,777 | promise 1 |

Three rules of the protocol show only as a failure to recover, and not as a wrong answer. For those,
and for rules that need more faults than a seed is likely to line up, the model is the stronger evidence.

## The long run

Seeds 2,000,000 to 2,099,999 at bec9ff9, after the last of the three fixes: none failed. They took 39
minutes on 6 processes of a busy 32-core machine, or 0.1 CPU-seconds each. The rarest path, abandoning
one of a pair, was taken by 67 seeds. Another 5,000 passed at 843c497. With the review's stricter checks, 5,000 from seed
7,310,000 passed at 390cf50, and 5,000 from 8,420,000 at c2560c0.

Seeds 0 to 14,999 passed at 38d73f9, with the accounting that seed 8804 called for.

## Three seeds with two histories

Of seeds 0 to 3,999, each run twice at e6e1aee, 327, 2050 and 3605 gave two histories. There were two causes.

| seeds | first divergence | cause | fix |
| --- | --- | --- | --- |
| 327, 2050 | A gateway's clock request and a search's request swap places on one connection | Two goroutines' timers were due at one instant, and a bubble fires those in a random order. Their sends were sorted only by connection | The simulation sends the clock request last |
| 3605 | A node finds a flipped bit in one run, and not at that moment in the other | With a cache of one byte, a block in frequent use and the block just read both had age 0, so map order chose which to evict. Only an evicted block is read from the damaged file | The cache evicts the less recently used of equal ages |

The second fix is in the product, since the simulation cannot set map order, and running with no cache would have
changed the workload. With the first fix alone, 3605 still gave both histories in 30 runs. With both, each of the three gave one.
In 2050 the traces were the same and only the digests differed: the swapped messages went to a node that had just died,
and the trace prints deliveries.

With both fixes on top of ab7d7f5, seeds 0 to 13,999 each ran in two processes, after different seeds. All passed, and each gave one digest.

## The mixes of faults

A seed picks a *weather*, which is its mix of faults.

| weather | seeds | faults | demanded beyond the promises |
| --- | --- | --- | --- |
| fair | 1 in 8 | one at a time, on one node | Every write succeeds and every search is complete. A restarted node counts again within 5 s |
| storm | 4 in 8 | any number, but one emptied, old or damaged disk at a time | Recovery with every saved line, and no operator |
| disaster | 1 in 8 | any number of emptied or damaged disks and lost nodes | Recovery once an operator accepts the loss. Once that is acknowledged, answers are complete |
| split | 1 in 8 | a storm, in which the operator gives up two nodes that are cut off with a gateway | The informed side answers partial. What either side saved is kept |
| rollback | 1 in 8 | a storm with no hurt disk, and then two old disks, a node put back with its memory, or a cut log beside an empty disk | A gateway that has evidence, from its writes, on its disk or in its map, gives no wrong complete answer. After a cut log, none does |

After recovering, a third of the fair and stormy histories get one more trial, of one of two kinds:

- A fault that does not end: a slow disk, a crash loop, two full disks, or a full one beside a restart or a death. The cluster must get around it within a minute.
- A zone that is cut off link by link, or a pause in the middle of a planned move. Every write and search must succeed throughout.

## What the seeds and scenes cover, as of 0.6.0

Four seeds in 19 mostly ask for counts by a field, statistics, sorted lines and patterns. In one seed of 13, senders retry through the real intake while rules, aliases, roles and datasets change, and each acknowledged line must be stored exactly once.

The flags `-grow`, `-delete`, `-datasets`, `-retention`, `-unkeyed`, `-rollbacks`, `-sums`, `-races`, `-trains`, `-pairs`, for a zone that is down, and `-receipts`, for the receipts of requests, each add their feature to every seed. A long run fails if a rare path was never taken, so give it at least 10,000 seeds.

Its scenes include kills, pauses, losses of power, bad disks, network cuts, wrong clocks, moves, deletes, restores, and quotas, and changes of rules, datasets and roles. Those named `pair/*` lose a zone and then more, and need `--nodes 9` or more. Those named `archive-*`, `pairs-backup`, `*-builders` (which stop a node at each step of archiving), `sick-*` and `overload-*` run only if you ask for them, and the last two need a quiet machine.
Agents' tools are checked too. `--nodes 36 --machines 18 --shards 36` brings in relays, races and trains.

`internal/testing/limits` takes each stage to its limits. It bounds a thread's processor time between two pauses, at ten times the usual, to find work that has no meter.

## Seeds that do not replay

About a tenth of the seeds that retry across changes of settings need a few tries to replay.
