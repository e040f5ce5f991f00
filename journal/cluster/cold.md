# Cold lines: one boundary, and the replica's own copy wins

**Decision.** Each replica keeps a *boundary*: a time for each dataset, and a version of the catalog. It answers from its own batches, and from the archive's that lie before the boundary and that it does not hold.
Listings carry the boundary as they carry the horizon. Recovery only raises it.

## The problem

Replicas cut and order their batches differently from each other and from the archive. So no file on a node equals a segment in the store, and each replica drops its copy at its own moment.
Every answer must still have each line once, and nothing recent may wait for the store.

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| replicas adopt the archive's segments, and mask their own copies | A write must ask whether its batch is cold, so a resend waits for the store. Marks, cursors and tails need a second index of positions |
| each replica notes which segments it holds in full | It must read every segment's index, and keep the result and the catalog on its disk. A new segment counts as cold until it is read, so a recent search could wait for the store |
| a boundary by arrival | One sender whose clock is a year ahead makes every search reach cold lines, and hides them from a growth's survey |
| **a boundary by the later of arrival and timestamp** | No cold line has a recent time. A recent search makes one comparison, and a restart needs no catalog |

The cost is that a file with a batch dated ahead is rewritten in place of being removed, and that recovery must save such batches again.

**The catalog's mask does not decide.** A resend may reach one replica, be uploaded, and mask the saved copy. If that replica dies, the only unmasked copy is in a segment that is not yet cold.
So a masked copy yields only to another cold one, and a rewrite keeps masked copies.

**Eviction is recorded in the catalog first.** A damaged segment is normally dropped and uploaded again. Dropping a cold one would make answers complete without its lines.
The boundary cannot tell the two apart, since it passes the segments that failed their read-back. The mark is one more commit for each segment. It is no edition, so it voids removals and no uploads.

**Recovered lines stay in the store.** Copying 14 days back would be an ingest of 2.4 billion lines a shard.

## The index

A segment's own filter costs three requests, and 400 busy days are 70,000 segments a shard. An index has 40 bits of each key, in pages of one size, so a look-up is one request with no directory.
By arithmetic it takes under 4 bytes a key, and one absent key in eight passes for one segment.

| merged at once | indexes over 400 days: mean, worst | times that a key is written |
| --- | --- | --- |
| 4 | 26, 35 | 7 |
| **8** | 31, 45 | 5 |

The small indexes are mostly of hot days, which no search looks up. Pages of varying size would waste no room, and would double the requests.

## Measurements

One shard on three nodes, which shared three cores with SeaweedFS. A proxy added 30 ms to each request. The archive had 3.7M container lines, and then 400 segments of 5,000 lines, one a day. Each figure is from one run.

| work | time | requests |
| --- | --- | --- |
| `admin recover`, with the container lines alone | 1.6 s | |
| a count of them all, straight afterwards | 0.24 s | 42, with the warming |
| 30 jobs a second on them, from the cache, beside ingest | p50 20 ms, p99 69 ms | |
| `admin recover`, with the 400 days too | 6.9 s | |
| a rare ID over 400 days, not in the cache (5 IDs) | 77 to 84 ms | 15 |
| a count of a word over 400 days, not in the cache; and again | 1.1 s; 4 ms | 442; 0 |

A hot job's CPU is unchanged within the noise. `BenchmarkShard/container` gave 1.44 to 1.47 ms before, 1.03 to 1.46 ms now, and 1.34 to 1.50 ms with a boundary, in three alternating runs.

Three shards were then tried on four cores, with the same store and proxy. The cluster was upgraded by rolling from cluster version 1, and had 400 segments a shard, of 500 lines each.

| work | time | requests | downloaded |
| --- | --- | --- | --- |
| a rare ID over 400 days (5 IDs) | 112 to 133 ms | 14 to 18 a shard | 1 MB |
| erasing a secret from 12 segments, after which no object had its text | 20 s | 1,933 | 22 MB |
| a wiped node is healthy, with nearly all lines cold | 1.3 s | 59 | 94 kB |
| every member is killed under load, and a new cluster serves the last hour | 4.5 s | 1,171 | 7.5 MB |
| reading it all back: each of 643,800 flushed lines once, but for the 13 that were deleted | 3 s | 1,718 | 26 MB |

While the proxy failed, cut or held up one request in ten, nine counts of all 1,200 segments were each partial at their 5 s, and none was empty. Such reads are [now raced](../bugs/fixed/bug-cold-read-waits-for-one-request.md).

The main job was run 40 times a second on 2M container lines, for 15 s at a time. No answer was wrong.

| archive | p50, ms | p99, ms |
| --- | --- | --- |
| none | 5.1, 4.9, 4.7 | 14, 16, 19 |
| on, and flushed | 5.0, 4.6, 4.9 | 14, 12, 15 |
| down | 4.7, 4.4, 4.2 | 13, 14, 13 |
| all of history cold: straight after a recovery, and then again | 8.4, 7.5 | 450, 37 |

A busy shard's 70,000 segments [were tried later](archive-at-size.md).

## What went wrong

- **Hot searches waited for the store after all, at the gateway.** Sixty counts on a store that hung filled the admission window, and recent searches were refused as busy after 500 ms.
  A node's progress report now says that it waits for the archive, and the search leaves the window. Recent searches then took 1 to 2 ms.
- **An answer without the archive was first sent as unproven.** A gateway that has just started drops those, so the answer was empty. It has a field of its own.
- **A scan showed a batch that a look-up denied.** `TestHandOver` found it, in a segment with one expired dataset. A diverted batch could have been counted twice. Expired batches are now masked.
- **The index slowed rare IDs to a p50 of 44 ms when every segment was in the cache.** It is now skipped then.
- **The page's list of fields opened every segment,** and went over the budget. The catalog now has a hash of each segment's names, and one of each kind is opened.

## Two batches that went missing

`TestHandOver` failed twice in some 350 histories, each time after the loss of all replicas, and neither seed failed again. The store's faults came from an unseeded source.
Each kind of request now has its own seeded series, and each history favours three kinds of action. The old test then passed 450 more histories. The new one failed once in 530, and that seed failed 4 times in 10.

**The cause was the test's own replica, which did not tag its batches.** An archiver's progress is anchored to a position, a batch and its tag. After the loss, a new batch took position 1,
and recovery saved a batch that was dated ahead at position 2, where the lost log had had it. The old progress then matched, so a flush passed over the new batch, and the next loss took it.
A real replica tags each copy with the time. `TestProgressDoesNotOutliveItsLog` has that history. The first two failures cannot be replayed, so all that ties them to it is the symptom, the setting and the rate.

**Reading the code for it found a real loss with the same symptom.** A removal had to fail if the count of `cold` commits had changed, but that count was not carried from one version to the next.
After two such commits in a row, a rewrite for a delete replaced a cold segment by a hot one, which no search reads. No random history met it.
A removal now needs the very version that it was worked out from, and the count is gone. `TestASegmentThatHasJustBecomeColdIsNotRemoved` failed first.

## Cold reads overloaded a cluster

Fault seed 346536182 broke `available` late in its round. The first guesses were a busy machine, and masks that start anew with each version. Masks took under 5% of a node's time.
Unpacking frames took 70%: the memory cache passes over dense segments, which on a node are old and seldom searched, but after a recovery even the newest lines are dense.
Most of that came from diverted batches. After each outage, every count looked each of them up in the cold segments again.

Cold segments now have a memory cache of their own, of half the usual size, which keeps unpacked frames. A list of diverted batches is looked up once in each segment. The two were not measured apart.

| that seed, on four cores | breaches | a read's p90 from 155 to 165 s | nodes' CPU in the last minute |
| --- | --- | --- | --- |
| before | 137; 56 | 870 to 1,061 ms; 153 to 777 ms | not taken; 78 s |
| after | 0 | 34 to 39 ms | 30 s |

## Giving up a segment

`accept-loss` records a doubt with a reason of its own, and replicas drop lost cold segments only until that is acknowledged. So a later loss needs the operator again, and neither the map nor the catalog has a new field.
Names in the map could be 70,000 a shard. An edition in the map would also cover a segment that was put back and lost again.

## A scan's size

A scan cannot know where it will end: the newest 100 errors of 400 days are in one segment. So one whose range is over the budget gets a trial of a second's bytes, and is then told its size.
A trial of four segments was tried first. It returned no line where more than four overlap in time.

## What a recovery leaves in doubt

Each upload says before when every saved line is in the store. That takes a search's barrier at each pass, since the uploader's own log may lag. A recovery keeps that time, and so names its gap.

The gap is one of *saving* times, and a search's range is one of *timestamps*. Two histories leave the same archive: in one, a shipper's backlog from last week is saved a minute before the loss, and in the other it is not.
Only a write that waited for the store could tell them apart. So answers about last week stay partial too, until the operator acknowledges the gap.

## A batch that died with its uploader

`TestHandOver` failed about once in 1,600 histories, with no wrong answer: a replica kept a batch that was due to leave. Its segment also had a batch that was dated hours ahead, and that no living replica had.
A check could pass over a missing batch only once the boundary covered it, which took up to a day. It now also passes over one that arrived five minutes ago, and that the log lacks after a barrier: that copy was never saved.
`TestABatchThatDiedWithItsUploaderKeepsNoOtherOnTheNodes` failed first.

Seed 1056 then failed in the same words, for another cause. Two replicas that had yet to get a delete took its blanks for differences, and a vote is final. A check now waits for the deletes that the segment was built with.

## Going back to an old copy

An archive was copied, the cluster moved to the copy, lines went cold there, and the cluster moved back. Answers were then complete, with none of 3,300 lines.
Copies share the archive's ID, and the old one had enough commits for the boundary's version, but they were other commits. `apply` had compared only the charters, so it also took a copy of nothing else.

Nodes now report the version that they need, and `apply` compares that commit's nonce in both places: two requests a shard. Comparing whole catalogs would take up to 512.
`hot` must be off meanwhile, or a boundary could rise after the check. If the present archive cannot be read, the copy need only have a commit of that number.
A nonce in the boundary would close that gap too, but every reader would then have to look up an old commit. [That was done later](one-history.md).

## What is left

Cold lines never return to the nodes, even if `hot` is raised. A replaced node copies its hot lines before it answers, while its peers answer for it. With 200,000 hot lines, an emptied node was proven in 0.2 s, both with no cold lines and with 2 million, and then held 27 and 28 MB.
It could raise its boundary over them instead, but listings would carry that to its peers, and hot searches would then wait for the store.
