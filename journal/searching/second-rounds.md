# Second rounds, counted by their cause

**Decisions.** A shard's share of the first round counts compressed bytes. A shard whose senders have gone quiet reaches back from its own newest line.
A gateway tells a home of each batch that it diverts, and the home answers for it unasked. A trace counts later rounds by their reason, and `load report` prints that.
The fleet's figures here are from models. The others are from processes on four cores of a crowded AMD EPYC.

## The problem

On [477 machines](../testing/where-the-time-goes.md#release-060), 14% of calm jobs asked some shard again. It was 22 to 30% with a zone down, 52% with one more node away, and 58 to 67% when no lines were arriving. The goal is 10%.
The records gave the reason only for rounds on the critical path, where few of these are. So we built two models, which are in [a patch](../rivals/second-round-models.patch).

- **Lines.** It runs the shards' real rule on 148 of the workload's queries, with each sender's real share of matches. It gave 9% when calm, 92% for one host (the fleet had 80%), and 61% in a quiet spell. Its pods never stop, so it is too hopeful by some points.
- **Diverted batches.** It runs the real ledger for one gateway, with six jobs a second. The fleet's rate of stalls is not known. Between 0.3 and 1 a second gives its extra 8 to 16 points, and 23 to 35 of its extra 38 with a node away.

| cause | points, in the models | now |
| --- | --- | --- |
| a range that ends in a quiet spell | 52 | 0 |
| the homes that were diverting shared too few hashes, at a stall a second; with a node away | 18; 32 | under 1 |
| a batch from a slow clock, with a node away | up to 12 | under 1 |
| a home's first diverted batch | 4 to 6 | under 1 |
| one batch had more of the page than a shard's bytes | 5 to 6 | 0 |
| the other guesses of [the reach](reach-on-real-batches.md) | 3 to 4.5 | the same |

## A batch that has most of the page

The first round is bounded at 64 MB, so each of 477 shards had 134 kB, or 100 container lines. One host's batch has 300. But those lines are alike: 300 of them take 68 kB as they are sent, and not 394.
So a scan that outgrows its credit compresses what it has, and stretches the credit by that ratio. The bound on the network stays about the same.
The bound on memory is better than it was, since the merge now drops the part of a large frame that lies past its cut-off. 200 shards that each send a whole page leave it holding under a dozen.

| | before | now |
| --- | --- | --- |
| the model, two seeds: second rounds | 9.0, 9.5% | 3.2, 4.5% |
| kB of lines in the first round | 717, 754 | 753, 783 |
| 477 real shards, and one sender of 300 lines a second: pages with a second round | 40 of 40 | 8 of 40 |
| kB in all rounds | 1,678 | 1,912 |

## A quiet spell

A shard reckoned from its clock, so after a few idle seconds all of its lines looked stale, and it sent only six. If no batch has come for five of its usual gaps, it now reckons from its own newest line.

| | before | now |
| --- | --- | --- |
| the model, 20 s after the last line: second rounds | 61% | on another seed 7%, and 2% with the stretched credit |
| kB of lines in the first round | 765 | about 1,000 |
| 48 real shards after a bulk load, two runs: second rounds | 33, 41% | 9, 6% |
| kB a job | 274, 304 | 343, 317 |

**Our first rule moved 13 MB a page** on 477 shards that had a batch a second between them. Each shard took its own last batch for the last of all. The model could not show that, since its shards get eight batches a second.
The rule now applies only if a shard's batches are at most three reaches apart. A sparse cluster that has gone quiet keeps its second round.

## Diverted batches

A home that [had lately diverted](first-round-diversions.md) named all of its batches of the last 90 s, which is about 750. The homes shared 16,384 hashes, so 21 could do that.
Robbed machines stall all the time, and each stall made three homes count as diverting for two minutes. Each then named a few seconds' worth, and the homes that were really out got no more than the rest.

| option | verdict |
| --- | --- |
| Give the hashes to the homes that divert most | Only reasoned about. Every stall of another node still costs each gateway a round, which is 13% of its jobs at a stall a second |
| Shorter hashes, and ask again on a match | Only reasoned about. It serves four times the homes, but every real second copy costs a round |
| Date a batch by its newest line | A sixth of the hashes. But two copies would have to agree on that time across deletes and rules, or a count is wrong |
| Stand-ins report their new batches even if no line matches | About a third of the rounds would remain, and a copy at home would cost a round to queries that never match it |
| **The writing gateway tells the home** | chosen |

The notice is only a hint. The verdict comes from the count's own snapshot, as before, so a notice that is lost or false costs a round at most. The searching gateway no longer keeps a list of homes.
A stand-in's snapshot can be later than the home's, and have a batch whose notice is still on its way. So for half a second after a notice, a home still names its last 90 s.

Eighteen nodes had 36 shards, and a zone stopped. One node paused for 250 ms every two seconds, and then another was stopped. Each pair of runs shared the machine, and none of 13,080 answers was wrong.

| jobs that asked again for a diverted batch, three runs | before | now |
| --- | --- | --- |
| with the short pauses | 12.0, 16.1, 10.4% | 0.6, 0, 0% |
| with a node away | 7.5, 11.8, 12.4% | 0, 0, 0% |

That cluster is too small to run out of hashes. In the fleet's model, the homes name 600 to 5,600 batches for each job, in place of 16,300, which saves about 100 kB.
The cost is two small messages for each diverted batch, and up to 256 lookups in each count on its home, for two minutes. Until an upgrade has finished, no notices are sent, and each new diverted batch costs a round.

## Bytes

**The goal of 1.5 MB is probably still missed.** Lines are about 0.76 MB of the mean job, and each constant of the reach trades them for rounds. These are 888 searches in the model.

| | second rounds | kB of lines |
| --- | --- | --- |
| **as it is** | **3.7%** | **756** |
| allowing for a lull of 0.05, 0.15 or 0.35 of a batch's span, in place of 0.25 | 10.6, 6.0, 3.4% | 535, 638, 876 |
| 4, 16 or any number of credits within the limit, in place of 8 | 6.7, 2.9, 2.8% | 711, 797, 858 |
| a margin of 1.3, in place of 1.6 | 4.1% | 713 |

We changed none, since the model has always been more hopeful about rounds than the fleet. A frame's first line takes 1,000 bytes, another stream's 580, and one of the same batch 240. A shared dictionary is the next thing to try.

## What is left

A query whose matches are a few large batches, long ago, still takes two rounds: a pod that has stopped, or a host that seldom sends. No shard can tell whether its batch is among the last.
If each sent its batch whole, a query with one such batch on every shard would move over 10 MB.

We also profiled a gateway with 477 shallow shards, at 41 µs for a job and shard. It is still [flat](gateway-costs.md). Expanding lines is a tenth, and passing over the frames that begin beyond the cut-off might save half of that. It was not built.

## An independent test

It found no wrong answer. Two members of a shard were paused or killed under twelve writers, which diverted 245 batches. All 2,755 counts during that were within their bounds, and 488 later answers equalled a model's, through eight deletes.
Fault rounds that rolled from 7ca0bd1d and from 0.6.0 had 11,902 answers. The second broke `available` beside a zone and a node, for a retry's sake and not a notice's.

We also put 450 batches of 450 long, alike lines on 300 shards, and ended the range just after them. Every page that was served was right. With 48 pages at once the gateway peaked at 288 and 310 MB, against 397 and 500 in 0.6.0, but a page moved 1.6 MB in place of 0.5.
The new gateway refused some pages as busy in two bursts of nine, one of them while it was paused, and 0.6.0 refused none. We did not find out why.
Replies are expanded before the merge trims them, so those that wait in a search's inbox are in no account. Pausing the gateway did not make that show, but three nodes cannot answer all at once as a fleet can.
