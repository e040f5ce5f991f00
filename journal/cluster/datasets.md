# A dataset is a property of the batch

**Decision.** Datasets share the shards, the log, the memory table, the barrier and the round. A batch carries its dataset's number, every request lists the datasets
that it may read, and each dataset has a horizon. A segment is rewritten without its expired batches. The controller keeps each quota's balance.

## The problem

One token read every line, one retention covered all of them, and Loki's tenants were merged without a word. Shards for each dataset would have given
isolation for nothing, but fifty datasets would then mean fifty times the requests, barriers, fsyncs and memory tables.

## Options

Only the choices in bold were built. The others were rejected by reasoning, unless a number is given.

| Question | Options |
| --- | --- |
| the number | One that control hands out can be given twice after control has lost its state, and means nothing in another cluster's backup. **A hash of the name** needs no record. `apply` refuses the rare name that collides, and a dataset cannot be renamed |
| where the list travels | In the plan, it would miss requests that have none, such as field names, and each new way to build a plan could forget it. **In `Ask`**, one line of the fan-out sets it, and the node restricts the snapshot before any job sees it |
| applying it | A mask of positions takes 16 bytes a batch for each list, and comes after the match, so a small dataset would pay for a large one's regular expressions. **A table's summary names its datasets**: most tables are then all in or all out, and in the rest matching starts from the listed rows |
| freeing a large dataset's bytes | Segments for each class of retention need a batch index of their own, and a histogram cost 1.1 to 1.4 times as much in 4 of them. An empty entry for each expired batch keeps about 45 bytes of it, which over 400 days is half of what 14 days of lines take. **Gaps among a segment's positions** cost one array in its batch table, and leave the rows as they were |
| when to rewrite | Waiting until a good part has expired bounds the work, but could keep a small dataset's lines on disk for as long as its neighbours'. **A fifth overdue**, as for any other segment |
| a horizon's jump | Moving the present, as a single retention did, would take every other dataset's horizon along, past the guard against wrong clocks and with no preview. **Only the changed datasets jump**, unless no other has a retention |
| dividing a quota | An even split starves a dataset whose senders reach one gateway. Asking control for each request puts it on the path. **A rate in each heartbeat's reply**, from a balance that control keeps |
| what a gateway reports | The bytes that it took would charge one large request twice, at the gateway and in the balance. **The bytes that it has drawn** at its rate |

## Evidence

`BenchmarkDatasets` reads one segment of 600,000 lines in 2,000 batches, with 200 field names, and a new query each time. These are single runs on a crowded AMD EPYC, in ms.

| datasets read | count | first 500 lines | field names |
| --- | --- | --- | --- |
| the only one | 0.08 | 1.7 | 0.04 |
| all of 50 | 0.08 | 1.4 to 1.9 | 0.03 to 0.05 |
| 25 of 50, as first built | 1.45 | 3.2 | 57 |
| with the list's rows remembered, in 32 MiB for a node | 0.10 | 1.2 | |
| with a tally of each column in place of its codes | | | 26 |
| with one tally of the streams for all their columns | | | 0.55 |
| 1 of 50, with all three | 0.13 | 1.7 | 0.26 |

So the first read of a segment by a list costs about 1.4 ms more. A field that is not stored by stream still costs a tally, if the list's first row lacks it.

`BenchmarkShard/container` does one shard's whole work for the main job. With its batches dealt among 50 datasets in turn, these were its CPU times for 1,000 jobs, in ms a job.
The datasets then have the same fields, which is the easier case for a list of names. Ingest, the barrier and the gateway are not in it.

| only `default` | all of 50 | 25 of 50 | 1 of 50 |
| --- | --- | --- | --- |
| 2.67 to 2.78 | 2.63 to 2.64 | 2.37. It was 5.6 while the memory table's columns were tallied for the names | 1.59 |

`tools/load/pinned` then ran the whole job on three nodes of two cores, with TLS, 3.6 million lines a shard and 60 senders. One side had only `default`, and the other
`teams.yaml`: 50 datasets, a role that lists them all, and 20 rules. Each ran three times, by turns. Every job was complete, and a sample of 0.5% was right. These are medians, with the worst run in brackets.

| lines | p99 ms at 50 jobs/s | p99 ms at 300 | a node's CPU ms a job at 300 |
| --- | --- | --- | --- |
| plain | 20.5 (20.6) to 20.0 (24.2) | 31 (40) to 28 (28) | 2.07 to 2.10 |
| container | 30.5 (32.6) to 28.1 (32.2) | 43 (46) to 52 (55) | 2.77 to 3.10 |
| untidy | 29.6 (32.6) to 31.6 (31.7) | 42 (53) to 44 (50) | 3.25 to 3.11 |

The ordinary load is within 10%, and container lines at 300 a second are not. Their extra CPU is about 0.08 of a core at both rates, so it is ingest and not the searches.
The likely cause is that a container host has many services, and the twelve routes cut each of its requests into that many batches.

In `TestASmallDatasetThatIsKeptLongKeepsOnlyItsOwnBytes`, an eleventh of 4,000 batches outlives the rest, and ends in 73 kB and 15 segments. Stored by itself, it takes 78 kB and 10.

With `-datasets`, no seed of the simulation failed of 400 each from 900,001,000, from 900,005,000 with `-rollbacks`, and from 900,009,000 with `-delete`.
Its five planted bugs were each found within 10 seeds.

On real processes, a cluster took 150,000 lines under the earlier release, and was then upgraded and given 50 more datasets. A keyed retry of those lines stored nothing twice.
Five senders then flooded a dataset with a quota of 200 kB/s, four of them at one gateway and one at another. It took 447 kB/s in the first 10 s, with its burst, and then 202, 202 and 200,
about half at each gateway. Every acknowledged line was found, and no request to 48 other datasets took over 30 ms. A dataset with a retention of 5 s had no line left 9 s after its last.

## What went wrong

- A delete that keeps no query also removes every batch before the horizon. That would have taken a long-lived dataset's lines by `default`'s retention. It now applies only to `default`.
- A line's new member `dataset` came back as a field when an export was shipped in again.
- The mask kept the positions that a rewrite had dropped, so a store's count of lines was too low. It is pruned after a rewrite, and at a start.
- A removed dataset's horizon was first the present, which would leave the lines that gateways were still sending. It lies 10 s ahead, and replicas refuse those.
- A store reckoned a retention as its newest arrival less the horizon. A removed dataset's horizon stands still, so that grew with time: after rewrites of an hour, the last
  12 minutes of lines would never be overdue. The slack is now fixed when a horizon rises. One that has not risen since a start has none, which brings at most a minute's rewrites forward while control is up.
  Trimming as soon as a dataset's part of a segment has expired needs no state, but would rewrite nearly every segment of two datasets with one retention.
- The rule that counts a stray once ended by `default`'s horizon, while a longer-lived dataset still had strays. It goes by the earliest horizon and the longest retention.
- An open tail kept its first list, and so passed a new dataset's lines with no gap. The fault tool's `retention/datasets` found 1,023 such batches in its first two rounds. A tail now lists them anew each round.
- A gateway that started on a map from before a dataset counted 7 lines of 19, and called that complete: the same scene, 80 ms after an `old-disk`. Waiting for control at a start would only narrow
  the window, and comparing maps would refuse reads whenever a node's came first. So a list now says that it is meant to be every dataset, and a replica that holds another refuses it.
  The list names the removed ones too, or one late batch of theirs would fail every such read for good. A role's reads still go by the settings that the gateway has.

## What is left

- [A mark names its dataset](../bugs/fixed/bug-removed-dataset-hides-rollback.md), and is excused once that one's horizon or boundary has passed it. A look in the archive would have searches of hot lines wait for the store. A gateway keeps the marks of five datasets a shard.
- After an outage, the horizons catch up only once the longest retention has passed, since they share one count of time.
- A line is rewritten once for each shorter retention that is more than a fifth from the next. Classes of segments would bound that, and need the [batch index](../storage/batch-index.md).
- A delete that forgets its query is refused where another dataset has a horizon. It would need a horizon for each in its record.
- A gateway that is cut off from control does not know of a new dataset. If it knows of no other, it puts that header's lines in `default`.
- A gateway that is over 10 s late in hearing of a removal can save lines past that dataset's horizon. They stay on the disks, unread, until it is added and removed again.
- A tail's cursor has positions in the log, which show how busy other datasets are. It jumps ahead once it is 2 million lines behind, counting theirs.
- Rules that route lines will have to charge each part of a request to its own dataset.

**Tests.** `TestDatasetsAreReadAndExpireApart` in `store`, `TestSeedsWithDatasets`, `TestGatewaysTogetherKeepToAQuota` in `control`, and `datasets_test.go` in `server/gateway`.

## Details that the manual leaves out

- A request that is sent again restarts its lines' age, but only while a retention is set. After a cut to under 16 hours, age can count from up to an hour before the retry.
- Restored lines that share files with new lines expire with the new lines.
- Time for which the whole cluster was off counts towards age only after once or twice the longest retention of any dataset. To catch up at once, check the clocks, set the retention `off`, and set it again.

A dataset's saved-up quota falls to 10 seconds' worth when the quota or the controller changes.
