# Old deletes are folded into volumes, and never forgotten

**Decision.** A run of the map's deletes becomes one *volume*: a record that holds their records whole. Members keep a summary of it in memory, and the rest on disk.
A delete may also take 100,000 values of a field, and any number of lines. [The format](../../docs/formats/deletion.md#volumes) has the bytes.

**The invariant.** *The deletes in force only grow, and a fold changes how they are stored and nothing else.* A volume deletes exactly what its members did, counts as that many deletes, and leaves every request's name as it was.
So a fold needs no epoch, can fail or be repeated at any point, and no promise rests on a judgement that some disk or backup is gone. One place may skip a volume: a position of a log, or a catalog, that is recorded as clear of it.

## The problem

A cluster took 1,000 deletes in its life. The limit was no accident, since six things grew with each delete:

| what | how |
| --- | --- |
| the map | every change carried the whole list to every member |
| a node's memory | every record, with its parsed query |
| each table's first search | it tested every record, and each new memory table did so for every rule |
| a cold search, an upload, and a rewrite in the archive | they ran every rule again, with no note of progress |
| a request with no key | its name hashed the ID of every delete |
| a restore | it committed the records one by one, at about a second each, and sent them all with every page |

## Rivals

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| raise the limit | 40,000 entries are 1.5 MB in every change of the map |
| drop a record once every node has erased it, or after the longest retention | a backup, a shelved disk and a sender's retry have no expiry. Each would bring the text back |
| drop it from the nodes, and keep it in control for restores | a late retry and an old disk meet a node, not control, and must be right while control is down |
| refuse any disk or backup from before the last retirement | it turns a delete into a loss of lines |
| merge old rules into one set for each field | it covers only rules of one shape, each has its own bound on arrival, and the auditor's record is gone |
| a hash chain of pages, with only its head in the map | the smallest map. But backups, the archive, fetching, lost records and recovery each need a second way to carry it |
| **volumes that are themselves records** | all of those carry a volume unchanged. The map keeps about 85 entries |

## What was not obvious

- **Counts.** Epochs, requests, heartbeats and segments in the archive name a set of deletes by its size. They now use `DeleteCount`, so no message changed. We missed one `len`, in the fence, and the first test on real processes stuck at the first fold.
- **Merging maps.** A disk from last year has entries that are now within a volume, and IDs cannot show that. A volume therefore covers a span of listing times, which now rise strictly.
  A delete that control forgot would fall within such a span, so a recovery marks a gap that no volume crosses.
- **Names of requests.** A retry with no key must get the same name across a fold, and across a restore. A record of version 3 stands for all before it in that name, and the last five entries are never folded, since a retry looks back across four.
  So an upgraded cluster folds its old deletes from its fifth new one on. It takes new ones at once.
- **Blank lines.** Releases up to 0.3.0 left a deleted line blank, and only its list hid it. An erasure now makes a tombstone of each, so that a cleared segment needs no list.
- **A rebuild.** A copied segment gets new positions, so every rule ran on it again. The peer now says which volumes the file is clear of.
- **The archive.** Its catalog drops the IDs that a volume has taken in. The charter must list the volume first, or a cluster that recovers could never upload again.
- **Parts.** The first rule of a large delete would hide the lines that are still to be listed. So every part but the last is only a list. Nothing records how far a delete has come: what is left is what still matches.
- **An erasure dropped the index of grams** from each segment that it rewrote. With daily deletes that is every segment, so it now writes one.
- **A file of values** becomes hashes, in the operator that subqueries use, which is tested once for each distinct value of a column. A plan holds 30,000, so 100,000 take four passes.

## What an independent test changed

- **A part answered 200.** A program that knew nothing of parts took that for the end, and the 0.4.0 command printed "Nothing was deleted". The gateway now goes on to the last part, unless the request has `Shardlight-Parts`.
  That is a header, since an earlier gateway refuses a member of the body that it does not know. Answering a part with an error would be safe too, but no plain request could then finish a large delete.
- **A restore sent each list of values with every page.** A week of full lists was 11 MB beside each page of 2 MB. Such a record now goes by its ID, as a volume does.
- **A restore tried each list on every line,** since hashes have no words for the index. A volume now looks a line up once, in the union of a field's lists, which takes 16 bytes a value while it is open.
  In `BenchmarkOldLinesPastLists`, a line past 25 lists of 10,000 went from 26 to 62 µs to about 1, and past 1,000 lists of 10 from 320 µs to 0.5. Those are wall times of two runs each, on overloaded cores. A line that is in the union still tries each list.

## What it costs

These are CPU times on a Xeon at 2.8 GHz that other work kept busy, so differences of a few percent are noise. The first four rows are from `BenchmarkManyDeletes` and `BenchmarkEraseValues` in `storage/store`, on one store of 430,000 to 650,000 `mixed` lines.
No cluster was given 40,000 deletes.

| what | result | goal |
| --- | --- | --- |
| the main job with 40,992 deletes, 400 of which took a line of this store, in turn with none | 1.2% and 4.4% more, in two runs of 30 and 100 rounds. The second run's profile has about 1% in hiding rows | 3%: met by one run, and missed by the other. [Settled later](#the-two-goals-settled) |
| a new batch, against all those | about 1 µs | |
| a batch of 6 lines from before all those, as in a restore | 27 ms with a sieve for each rule; 0.7 to 1.5 ms with an index of the words that rules need | |
| erasing 10,000 values, with every segment rewritten | 2.47 merges at first. Then 1.98, in one run on 4 minutes of lines in place of 6: 1.7 µs a line to match and 26 to rewrite, against 14 to merge | 2: at the line. [Missed at size, and then met](#the-two-goals-settled) |
| archiving `container` lines, once each batch has a tombstone (`BenchmarkArchiving`, one run) | 5.4 µs a line, against 6.8 before the delete | no dearer: met |
| the map after 40,000 deletes, in a test of the list alone | 85 entries, 3.2 KB | |
| a node's memory, by calculation | 4 bytes for each delete and each listed batch: 3.4 MB at 20 batches a delete. Up to about 40 recent records are held whole | |
| 1,100 deletes through the command, on three nodes | all were taken, in 335 s | |

The step from 2.47 to 1.98 has three changes, which were not timed alone. The first profile gave 8% to a sieve that cannot rule out hashes, and about 10% to clearing new memory for each chunk of rows. Both went, and the index of grams was added.
Archiving had been dear because any batch with a tombstone went through a memory table, and past every rule. Such a batch is now copied by column.

We first put a set of the batch's words before the sieve, and expected that to be enough for a restore. But merely visiting 41,000 rules took 650 ns for each, in misses of the cache. Only the index, which visits none in vain, helped.

## The two goals, settled

These are CPU times of a process on one core of a busy AMD EPYC, which has no counter of instructions. Each run draws other deletes. A store has 8 minutes of `mixed` lines in 5 segments, or 35 minutes in 25.

**The main job is met.** `BenchmarkManyDeletes` runs each query with and without 40,992 deletes, in a random order, so drift falls on both alike.
Three runs of 300 rounds on 8 minutes took 0.4%, 1.0% and 0.6% more, and one of 200 rounds on 35 minutes took 0.04% more. The earlier runs were shorter, on a smaller store.
Both sides read the same erased segments, so this is the cost of hiding rows and of holding the records. It is one store's work, and leaves out the network and the gateway.

**The erasure was missed, and is now met.** The 1.98 did not hold for segments of 300,000 lines. Reading them back into memory tables took more than writing the new segment did.
So an erasure now writes from `table.Erased`, a view of the old segment's columns. It zeroes the deleted rows' codes, drops the values that only they had, and gives them the tombstone's field as a rare one. The writer then does what it does in any merge.

| `BenchmarkEraseValues`, in merges | line by line | by column |
| --- | --- | --- |
| 8 minutes, three runs of each in turn | 2.54, 2.78, 2.25 | 1.26, 1.34, 1.23 |
| the rewrite alone in those runs, µs a line | 15.9, 17.0, 15.2 | 7.9, 8.4, 7.9 |
| 35 minutes, one run of each | 3.10 | 1.20 |

A merge took 6.7 to 7.8 µs a line in the six runs. The dearest new run is 1.55 of the cheapest merge.

- An erasure now takes the memory of a merge of one segment, which was not measured. A dataset's share of a segment's bytes falls by an average line for each erased one, where it was counted anew.
- The old way remains for a segment that loses whole batches, has an old format, is over a merge's limits, or has failed in a merge.
- The first version left damage unreported if only the writing met it, since all reading had come before that. `TestAnErasureReportsTheDamageThatItMeets` fails without the check that a merge makes.
- `TestErasingByColumnGivesWhatErasingEachBatchDoes` compares the two ways on random segments, with receipts and earlier tombstones, and requires that no dictionary keeps an unused value.

## What stands in the way

- **Each delete is still a pass over every segment,** and a rewrite of those that have a line. A hundred separate deletes a day cost a hundred passes, so the manual says to use one file.
- **Rules that were never applied to a segment run one by one.** That meets a disk that returns after thousands of deletes. Applying 41,000 to this store took 92 s, and 175 s before the index of words. Its replica answers slowly or not at all until it has caught up.
- **Control calls deletes erased only when every node has caught up with all of them at once.** At five deletes a second, its count stood still through 82 of them, and moved once they paused. Whether the disks lag too was not measured.
- **A restore of old lines opens every volume,** and holds them until a minute after its last batch.
- **A volume's file is checked only at a start, or when it is needed.** If every copy rots while the members run, `status` is silent until a node restarts. Backups and `admin deletes` fail, and name the record.
- **The disk grows for good,** on every node, by about 400 bytes a delete and 35 for each batch that it lists. The archive also keeps the records that volumes have taken in.
