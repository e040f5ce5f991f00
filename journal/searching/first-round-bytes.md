# One round, and fewer bytes

**Decision.** Three changes take a container page on 600 shards from 5.6 MB to 1.5, and its second rounds from over half to about 8%.
Values are counted by their places in a gateway's *dictionary*. A shard with steady matches holds back the lines that others almost surely beat. And lines are compressed.
The figures come from a replay and a model, and **real machines did not bear them out**: [480 moved 2.9 MB, with 18% second rounds](stragglers-and-lulls.md). The rule for lines has changed since.

## The problem

A shard's credit held 130 of 4,000 hosts, so 52 to 58% of pages asked every shard again, and met a second set of stalls. The list was then only drawn from the leaders.
And a page of 500 lines moved about 4,000, of 1.4 KB each.

## How it is measured

- `BenchmarkGateway`, in `internal/read/explore`, is a real gateway, whose 600 shards replay the answers of one real shard of 3.6M container lines. Its bytes are those of lines and tables,
  without about 0.1 MB of envelopes. Its CPU time includes the replaying side, about a third. Lines never take a second round there.
- `BenchmarkReach`, in `internal/read/serve`, runs the shards' real rule on modelled batches, and says whether the first round had the newest 501.

| the workload's mix, 150 or 200 jobs | MB into the gateway | second round for values | CPU-ms |
| --- | --- | --- | --- |
| before | 5.6 | 52% | 27, 33, 30 |
| lines held back, and compressed | 2.3 | 56% | 30, 28 |
| short tags and absent fields are quicker to read; equal lists of names are added once | 2.3 | 56% | 23 |
| the dictionary | 1.6 | 0 | 17 |
| a single line is compressed too | 1.5 | 0 | 17, 18, 18 |
| packed counts are summed as they come | 1.5 | 0 | 15, 17, 21 |
| broad jobs alone: before | 7.0 | 100% | 47, 43, 36 |
| broad jobs alone: now | 2.2 | 0 | 21, 15, 15 |

The machine was crowded, and a run varies by 20%. The last change saves no CPU. It moves up to 3 ms from after the last reply to before it, by arithmetic.
What is left of a gateway's time is flat: a fifth each for decoding and summing, a seventh for encoding requests, and about a tenth each for checking, reading and the collector.
On 30 real nodes with 60,000 lines a shard, the changes to lines alone took a job from about 1,000 kB to 280.

## Values

| option | outcome |
| --- | --- |
| spell every value | 34 MB a broad page, by arithmetic |
| each node sends its own numbering once | Not built. A gateway that starts would read 36 MB and hash 2.4M names for each field, and keep a table for each node |
| **the gateway numbers them, and tells the nodes** | One order for all, so a sum is one array. A shard's 4,000 busy hosts take 9 µs to pack, and 6 to check and sum |
| count on a tenth of the shards | Not built: the counts would be estimates |
| sum in the relays | [Built later, and not kept](six-hundred-shards.md). It could save the 0.7 MB of counts, and a quarter of the gateway's CPU, by moving that to nodes. But a sum that includes a shard whose hedge has won cannot be used, so the gateway would have to hedge whole sectors, which [lost badly](tree.md) |

The dictionary needs no round of its own. A gateway learns the values that replies spell, and sends them on 4 MiB a page, so 4,000 hosts reach 600 shards in about ten pages, and 2,000 in thirty.
Until then, and for new hosts, the old way serves. A reply is the sum of its packed and spelled parts, so no answer depends on what either side knows.

Counts are packed in groups of eight, at the width of the largest. An entropy code would be perhaps a fifth smaller, and several times as slow to read. It was not tried.

A gateway keeps about 2 MB for each of 16 fields at most, and a node 32 MiB for all gateways. A field with over 16,384 values is not packed, and is tried afresh after ten minutes.
A value of over 1 KiB is never learnt. If it is common it uses up the credit, and that field's list goes on taking two rounds.

## Lines

Five lines a shard, and [a reach](overview.md) of eight times the estimate, allowed for two unknowns: a shard's poor idea of the fleet's rate, and lines that are still on their way.
A shard can measure both. Its histogram's variance over its mean is the size of a clump, which gives a lower bound on the rate. Its last batches give the senders' lag, and the time that a batch covers.
From those it works out the age within which the fleet has 1.6 times the limit.

| 600 shards, 20 searches each | lines: before | now | in one round: before | now |
| --- | --- | --- | --- | --- |
| all 1.2M lines a second | 14,403 | 1,967 | 100% | 100% |
| 300 to 30,000 matches a second | 3,104 to 4,999 | 925 to 1,140 | 100% | 100% |
| 30 a second | 3,912 | 1,280 | 100% | 100% |
| 10 a second | 3,782 | 3,782 | 100% | 100% |
| 3,000 a second, and all senders flush every 5 s | 2,999 | 908 | **0** | **100%** |
| one host | 3,098 | 3,098 | 0 | 0 |
| 300 a second, from senders 3 s slower than the rest | 3,881 | 191 | **100%** | **0** |
| 30 a second, steady until two minutes ago | 3,004 | 2,907 | **95%** | **0** |

The last two rows are the price: a wrong guess costs a round, which may go to every shard.

We also took 150 of the workload's queries, counted each one's matches in each batch of one second of the generated fleet, and drew the model's batches from those.
Lines fell from 2,353 a page to 825. **92% took one round,** before and after. Nearly all the rest were for one host, whose 300 lines outgrow a shard's 110 KB.
That limit stays, since it is what bounds a burst on every shard to 64 MB.

**Our first rule took an incident that was over for steady matches.** Its lower bound was only weak, and one shard in 600 that holds back a needed line costs the round.
So a shard now needs 50 clumps, and neighbouring steps that differ as much as distant ones.

### Compression

| a shard's first lines, the mean of 500 jobs | bytes | µs to write, to read |
| --- | --- | --- |
| as they are | 2,945 | |
| **S2** | 1,331 | 10, 5 |
| zstd, at its fastest | 1,007 | 60, 19 |

zstd would save 0.2 MB for 9 ms of the gateway's time. A format that names a line's stream was not built: a shard sends one or two lines, mostly of different streams, and S2 finds the repeats where there are any.
Below ten shards a node has many lines and is the limit, so it does not compress.

### Fetching only the winners

The commit "Try an overview that fetches only the winners' lines" asks for keys, and then for lines from the shards that have winners. The next removes it.
On 30 nodes behind a 2 ms round trip, with 1% of requests stalling, at 30 jobs a second, in three alternating runs with every answer checked:

| | kB a job | p50 ms | p99 ms |
| --- | --- | --- | --- |
| **lines come with their keys** | 272, 291, 270 | 17, 17, 16 | 43, 40, 37 |
| only the winners | 186, 178, 171 | 25, 29, 22 | 66, 97, 72 |

## Names

A shard sent its whole list of field names unless the gateway had exactly that list. Where names hold IDs, as in untidy lines, the list changes with most batches, so a page for a rare ID was mostly names.
A node now keeps the lists that it has sent, in 8 MiB, and sends the changes from one that the gateway has. On 24 shards, with 2,000 untidy lines and 8 such jobs a second, a job's lines, tables and names fell from 67 kB to 6.
That is one run each, of about 80 jobs, and includes the first job, which moves every list. It leaves out the places of dropped names, of up to 2 bytes each.

Asking only for names before the end of the last merged list was not built. It saves nothing where all shards have much the same names, and needs a second round when names leave.

## Not kept

Reading only as many lines as a limited scan expects, in place of eight, saved a node about 15 µs a job, which is within the noise.

## At 2,000 shards

Six real nodes with 2,000 shards of 240 lines gave no wrong answer in 160. They shared three cores, and a quarter of the jobs were refused as busy.
Shards that shallow cannot hold lines back, so a broad page moved 5 MB.
