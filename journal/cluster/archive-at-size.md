# The archive at full size: 70,000 segments, and building by column

**Decision.** The catalog stays one list in memory, and neither a commit nor a narrow search looks at each segment. Builders and checkers read their replica's files by column, and spell no line.

## 400 days of a busy shard

One shard on three nodes shared three cores with a store in memory, which had the S3 API, took 30 ms a request, and listed 1,000 names at a time.
The archive had one real segment, of 723,000 container lines. Its catalog was then given 70,000 more, 230,640 commits and 30 indexes. Those segments all had the real one's bytes, and their indexes 100,000 random keys each.
So no key passed falsely for a segment, which by arithmetic one in eight would, at up to five requests.

| | before, one run | after, two runs |
| --- | --- | --- |
| a new cluster serves the last hour | 18 s | 2.4 and 2.5 s; 860 requests, 51 MB |
| a rare ID over 400 days, with empty caches | partial for over 5 s after a restart | 0.33 and 0.40 s; 39 requests, 33 MB |
| an absent ID | 0.15 s | 0.11 to 0.16 s; 30 requests, 1 MB |
| the same again, from the cache | 33 ms | 11 and 17 ms |
| a count of ten minutes, 200 days ago, from the cache | 6.4 ms | 1.2 and 2.1 ms |
| the newest ten errors of 400 days | 154 ms | 23 and 35 ms |
| `admin flush` | 10.9 s, 915 listings | 3.1 and 3.2 s, 228 listings |

The nodes of the first column were still listing the store during its searches, which flatters the gains in those three rows from the cache. A node peaked at 340 MiB, with one such replica.

| cause | change |
| --- | --- |
| Commits are never removed, and each start and flush listed them all, within one timeout | List from the last snapshot on. Only a silence ends a listing |
| A new reader fetched up to 256 commits in turn | After four in a row, it asks for 32 at once |
| One failed read of a snapshot sent a reader through every commit | Only one that is damaged or absent three times does |
| Each commit rebuilt three maps of all the segments | Names begin with their edition, so the list is sorted, and a binary search serves. A commit copies only the pointers |
| Each search walked the list | Each 256 neighbours have spans of their own |
| A scan that was over its budget made a source of every segment | It makes them only for its trial |

A catalog in pages, fetched as needed, was not built. It would save some 40 MB a replica, by arithmetic, and would add requests to every first search.

Right after a recovery all indexes are cold, and there can be 45. A rare ID then takes 54 requests. With 14 hot days it takes fewer than in the table, since the small indexes are of hot segments.

## CPU

`BenchmarkArchiving` has eight minutes of a shard, in CPU-µs a line. The machine was busy, and each figure is one run.

| container lines | build | write a dense segment again | check |
| --- | --- | --- | --- |
| before: 1,024 lines at a time, and whole lines for the check | 22, 29 | not run | 34 |
| hash each line by column | | | 0.84 |
| read 32,768 lines at a time | 18 | 37 | |
| **merge excerpts** | 2.4, 2.4 | 2.1, 2.5 | 0.64, 0.62 |

Plain lines now take 1.5 to build and 0.5 to check, and untidy ones 8.3 and 1.1. At 2,000 lines a second, container lines take 0.3% of two cores.

The first guess was that each small read's pass over its file was the cost. Longer reads gained little: the time went into spelling each line, encoding it, and splitting it again.
An *excerpt* shows the merge only some of a file's batches, and only the values that they use. Whole files as inputs would not do, since a replica merges uploaded lines with newer ones, and mixes datasets.
Batches that have deleted lines still take the old path, so a delete that touches most batches costs the 37 µs. The excerpt's property test found that its spans left out batches with no lines.

The main job ran 50 times a second, for 20 s at a time, on three shards of 1 to 1.5 million container lines, beside 6,000 more a second. The cluster and its load shared three cores of a busy machine.
All jobs were complete, and none of 260 checked answers was wrong.

| archive | p50, ms | p99, ms | nodes' CPU, s |
| --- | --- | --- | --- |
| none | 3.8, 6.8, 6.1 | 13, 20, 18 | 5.9, 7.6, 8.1 |
| on, with a flush in each run | 5.8, 4.3, 7.8 | 18, 12, 31 | 8.6, 7.3, 9.9 |
| down | 5.4, 4.4, 8.2 | 19, 14, 31 | 7.1, 6.5, 9.4 |
| uploading all of history at once | 5.2, 6.9, 10.6 | 22, 36, 62 | 18, 24, 27 |

The median latencies are within 10% with the store on or down, but the runs differ by more than that. The last row is what a build costs while it lasts, which for one segment is under 3 s in 8 minutes.

## A scan that claimed lines which it had dropped

A scan of 610 MB of cold lines, with a timeout of 2 s, returned 382 lines and said how far it had got. There were 435 up to there. The node had dropped its unsent frame, to start over without the archive.
The answer was marked partial, but whoever went on from that time missed 53 lines. The scan now keeps its frame, and names the `from` or `to` for the rest.
Three such requests gave all 1,199 lines once, in either order, and so did one with the 7 s that it advised. `TestAScanHasEveryLineAsFarAsItSaysThatItGot` failed first.

## Builders that stop at every step

Faults at random moments seldom fall between an upload and its commit. So the fault tool's build has traps, at which a node pauses itself: before and after seven kinds of commit, and at four points of storing objects.
`kill-builders` and `pause-builders` go through all 18, and then empty a shard's disks. Each ran twice on four nodes, once before excerpts and once with them and `--small-segments`, at 1,500 and 5,000 lines a second. No rule was broken in 16,190 answers.

## Recovery's checks

- **Credentials.** The charter has a hash of a key that all members derive alike, and that is in `delete.key`. So credentials that replace others in the documented way still pass.
- **A missing commit** is found before the archive is taken, at two listings a shard. Reading the commits would take up to 256 requests a shard, so a damaged one is found only by the nodes, and the command passes their error on.
  A missing *last* commit looks like an upload that was never committed, and falls within the gap that is announced.

## Counting cold lines

The catalog counts each segment's masked and erased lines. Retention's preview uses only that, and takes a segment's lines to have arrived evenly, so it never waits for the store.
A mask's sizes come from the later copy. They can be off if a delete falls between the two, until that delete rewrites the older segment.

## A replaced node

A cluster recovered the 70,000 segments, and then took container lines. One node was emptied and started, and timed until it was proven and a count was complete with one peer paused. The machine was busy.

| hot lines | a peer's disk | two runs |
| --- | --- | --- |
| almost none | 6 MiB | 2.1 and 1.1 s |
| 3.6 million | 189 MiB | 1.4 and 2.4 s |
| 14.5 million | 733 MiB | 5.8 and 7.2 s |

That is 102 to 126 MiB a second, so `--repair-mib` sets the time, and cold history adds only its 5 MB snapshot. The goal's 2 minutes are about 13 GB, by arithmetic.
A node that confirmed writes before it had copied would do better, but that changes what a proof means, and was not built.

## An independent check of excerpts

Six clusters took 128,000 to 243,000 lines each, in all four shapes and three datasets, with resends and deletes. Five began on an earlier program, and one of those was upgraded by rolling with its archive on.
After a recovery, each had the same lines, IDs, fields and counts. Three deleted secrets each, in messages, values and names, were in no object, dictionary or index, while the same scan found them before their deletes.

One difference showed. A keyed resend of a cold batch takes its place, so a batch that release 0.1.0 had stored got the fields that the present parser gives. Each line was still there once.

## What is left

A delete opens each segment of its range in turn: by arithmetic about two hours for 400 busy days. The index could rule most out for an ID. A flush lists every segment.
A replaced node still copies its hot lines before it answers.

## The goals in full

These are for one shard of container lines on three nodes, which shared three cores with a store in memory that took 30 ms a request.
The 400 days were 70,000 copies of one segment, with small indexes.

| goal | result | requests and bytes, a shard |
| --- | --- | --- |
| a saved line is in the store within 15 minutes | **Met:** 10.1 minutes at most, at 2,000 lines a second | 249 in 18 minutes; 93 MB written, 51 MB read |
| a new cluster serves the last hour in 5 minutes | **Met:** 2.8 s, with 400 days | 897; 119 MB |
| a replaced node answers in 2 minutes, however long the history | **Missed** past about 13 GB of hot lines a node, which it copies first. With 400 cold days it took 1 to 2 s, and 6 to 7 s with 0.8 GB of hot lines too. At that pace the 14 hot days of [the example](../../docs/capacity.md) take about 25 minutes, and one takes 2. Its peers answer meanwhile | 16 to 304; 5 to 57 MB |
| a rare ID over 400 days takes 2 s and 50 requests | **Met:** 0.28 s, with empty caches. With the most indexes that a shard can have it would take 54 requests, a miss | 39; 34 MB |
| the main job is within 10%, with 50 datasets, a role, and the archive on or its store down | On nodes of two cores with a directory, the median p99 of three runs rose 5 to 6% on plain lines: **met**. On container lines it rose 10 to 16% at 50 jobs a second, which is **missed** by about 1 ms, and 1 to 9% at 300. While a node builds segments, it is 1.3 to 2.5 times | none |

## Details that the manual leaves out

- Each shard's lines go to the store once, and a second replica checks them. Lines leave the nodes only once each node has read them back from the store.
- A node's caches of cold lines take up to a twentieth of its disk. In memory they take a twenty-fourth of its memory limit or 512 MB, whichever is less.
- A search for lines that needs more than its budget first reads 200 MB, or a tenth of its budget if that is more, and may stop there.
- A full store can still erase text and drop expired segments, since the archive holds spare room of up to about 2.5 times its largest segment and index.
- After a recovery, the nodes download the newest hour unasked. If you recover from another directory than the old cluster used, `hot` waits until you apply `durable: true`.
- When the archive moves, `apply` refuses a copy from before the last lines went cold. It also refuses until the settings with no `hot` have reached every node with a replica, and every shard has recovered.
