# Why 480 machines moved twice the bytes that we predicted

**Decisions.** A batch's span leaves out its stragglers. A shard allows for lulls and uneven clocks, and remembers its last batches across a seal.
A count by buckets packs its values too. None of these has run on a large fleet.

## The problem

On [480 machines](../testing/large-fleet.md), a calm job moved 2.9 MB, and 18% took a second round. [We had predicted](six-hundred-nodes.md) 1.25 MB, and 8 to 11% at full depth. The goals are 1.5 MB and 10%.
After a zone's power returned, 43% took a second round, and after all nodes restarted, 67%.

The records give only each job's total bytes. So we sorted the jobs by their rate of matches and their moment, and ran the shards' real rule on the generator's real batches.

## Causes

1. **Stragglers.** A shard [holds lines back](first-round-bytes.md#lines) by the time that a batch covers, which it took from the oldest and newest line. One line in 200 is up to a minute late.
   So a batch of one second seemed to cover about 40, and shards sent 5,000 to 15,000 lines for a page, where we expected 1,000. The span now goes by the median of nine lines.
2. **Lulls.** The busy senders all send in the same half of each second. Of searches with 20,000 to 60,000 matches a second, 94 to 98% took a second round in the worst three tenths of a second, and 10 to 19% in the best six.
   Most asked about five shards again. In the model those are mainly shards that had just sealed a table, knew few batches or none, and so stopped at their credit. It gives only 29% where the fleet had 45, so something is unexplained.
3. **One host's page** outgrows a shard's credit, as was known. Those are 5% of jobs, and still take two rounds.
4. **Batches on two shards.** A retry during an outage can leave a batch at its home and on a stand-in. The stand-in then counts by buckets for as long as the batch is in range, and that path ignored the dictionary.
   This cause is inferred: the number of shards asked again followed the query, from 85 to 474, and did not fall in 25 s. `TestListsTakeOneRoundBesideBatchesOnTwoShards` reproduces it. Such a count still costs more CPU.

## Why the predictions missed them

- The model of the reach had no late lines, evenly spread senders, perfect clocks and no seals.
- The replay's range ended long before the clock, where a batch's span plays no part. Its lines never take a second round. That both gave about 825 lines only showed that they shared an assumption.
- The real processes' shards held a thousandth of the lines, too few for the rule to apply. Nothing listed values after an outage and counted the rounds.

## Options

The model has 480 shards, 960,000 lines a second, clocks with a deviation of 20 ms, and a seal every 120 batches. Each cell is 100 searches: lines sent, and the share with a second round.

| matches a second | 1,100 | 3,400 | 11,000 | 43,000 | 200,000, of one service | all |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4,908; 1% | 7,529; 9% | 10,003; 21% | 15,142; 29% | 9,742; 41% | 13,992; 33% |
| the span by its median | 955; 3% | 966; 34% | 1,000; 44% | 1,027; 57% | 1,045; 67% | 1,711; 92% |
| and an allowance of 50 ms and a quarter of the span | 1,250; 3% | 1,767; 1% | 2,447; 9% | 4,772; 25% | 5,723; 40% | 15,272; 2% |
| **and batches remembered across seals** | 1,162; 0 | 1,703; 0 | 2,419; 4% | 4,827; 9% | 5,809; 39% | 15,516; 0 |

**Fixing the span alone would have doubled the second rounds:** the mistake had hidden how little the rule allowed for. At 43,000 a second, an allowance of 200 ms gave 3,288 lines and 21%, and one of 500 gave 8,087 and 7%.

The allowance has a price where senders are even and no line is late. At 30,000 matches a second, 600 shards then send 4,400 lines, where they sent under 1,400.
Senders that all flush at one instant leave a longer lull than it covers. One service's busy hosts still outgrow eight credits.

## On real processes

Three nodes with 48 shards took 40,000 plain lines and 20 jobs a second, over a range of 150 s. Three alternating runs had about 390 jobs each, and no wrong answer.

| | kB a job | a broad job's | second round |
| --- | --- | --- | --- |
| before | 222, 222, 202 | 586, 648, 538 | 19%, 13%, 12% |
| now | 151, 138, 140 | 366, 318, 302 | 8%, 10%, 10% |

So a high rate over a short range shows on one machine what many shallow shards did not.
For 480 machines, that ratio and the model suggest 1.7 to 2 MB, and about 10%. **The goal for bytes is probably still missed.** Hosts' counts are about 0.5 MB of it.
