# A diverted batch costs no second round, and seldom has two copies

**Decisions.** A home that has lately diverted names its newest batches in its first reply. A list of diverted batches that has just changed comes with the first request.
A batch that is already with a node whose stalls are short waits for that node, and is not sent elsewhere too.
Since then, [a home is told which batches to answer for](second-rounds.md), and [that wait is shorter](../ingest/slow-acknowledgements.md).

## What the fleet's records say

On [477 machines](../testing/where-the-time-goes.md#release-050), 22% of calm jobs took a second round, 43% with a zone down, and 79% with one more node away. Acknowledgements were slow after the bulk load, and with the node away.
We sorted the records by phase, kind of job, sender and second. Three of our four first guesses were wrong.

| symptom | our guess | what the records show |
| --- | --- | --- |
| 22% when calm | diverted batches | None of 16,000 calm jobs waited for a round for one, and searches for rare IDs had no second round. They are all [the credit for lines](reach-on-real-batches.md) |
| 43 to 79% with a zone down | diverted batches | Right. Even searches for a rare ID went from 0 to 8% and 48%, with one to three shards asked again |
| a median acknowledgement of 4.7 s after the bulk load | diversions from merging nodes | It follows the machine that sent, and not the gateway or the shard |
| a p99 of 910 ms with a node away | the absent node | It follows the gateways that their hosts robbed |

**The 4.7 s.** Three machines sent, each to two gateways. In the first three seconds, the medians through one machine's two gateways were 5.0, 4.1 and 4.1 s, and 4.8, 4.0 and 4.1 s.
The second machine's were 5.4, 3.1 and 1.2 s, and 5.6, 3.2 and 1.5 s, although one of its gateways lost half of its time and the other none. The third machine's were 0.2 to 1.7 s.
All three wrote to every shard, and the gateways used about a tenth of their cores. A sender has one request open at a time, so the backlog of those seconds took 25 s to clear.
The sending machines were not watched, so **we cannot say what held them**. Each opened 1,200 TLS connections in that second, and the bulk load's last sender ended 3 s later. With all three zones up, hardly any shard has an arbiter, and the others divert nothing for a stall.
The next run should watch the senders' machines too.

**The 910 ms.** The senders of the three gateways that lost 2 to 4 of their 8 cores had p99s of 970 to 1,030 ms. The other senders had 340 to 520. The absent node's shards took 0.6% of the batches.

## The second rounds

A count that meets a diverted batch must know whether the batch's home counted it too. [Gateways remember](diverted-counts.md) the batches that they have met. That does nothing for new ones, and a fleet makes about twenty a second.
Each new batch also changes the lists of its home and its stand-in. A node that lacked a list answered so, and that was a second round as well.

| option | verdict |
| --- | --- |
| The writer marks a batch that its home was never sent | Unsound. Another try of the request may store it at home, before or after |
| Stand-ins report their diverted batches even if no line matches | Only reasoned about. A gateway has six jobs a second, so nearly every one would still meet a new batch |
| Every shard names its newest batches | 2.5 MB a job on 477 shards, by arithmetic |
| **Only the homes that have lately diverted do** | chosen. It takes up to 5 KB for each, and 128 KB in all, once for all the counts of a job |
| **Changed lists come unasked for 2 s** | chosen, for up to 8,192 batches a count |

A home gives a 64-bit hash of each batch that is dated in the last 90 s of the count's range, or of as many of the newest as its share allows, from the count's own snapshot. The gateway looks a new batch up there. For any other batch it asks again, as before.
Two batches with one hash would give a short count. At 100,000 comparisons a second, that takes millions of years. A tester saw that a sender could choose two such IDs of its own in about 2^32 tries, so each node now seeds the hash at random.

Eighteen nodes, two gateways and 100 senders shared four cores of a crowded Xeon. A zone was stopped. Then one node paused for 120 to 310 ms about once a second, and then another was stopped.
Each cell is one run of 110 to 150 jobs. None of 465 answers that were checked in the last run was wrong.

| jobs with a second round | a zone down | and a robbed node | and a node away |
| --- | --- | --- | --- |
| 0.5.0 | 6% | 21% | 64% |
| both changes, with ten seconds that end at the gateway's clock | 0, 2% | 20, 22% | 29, 47% |
| **that end with the count's range** | 3% | **10%** | **13%** |

The second row was our mistake. The logs' clock lagged by 13 s, as it does by minutes on the fleet, so no home named the batches that mattered. That row is therefore about what the lists gain alone.

**Ten seconds was a mistake too.** On 60 real machines, a lost zone took second rounds only from 9 to 10%, and searches for rare IDs had none. But with a node away they were still 39%.
A batch is dated by its oldest line, and one line in 200 is up to a minute late. Our batches had 30 lines, and a fleet's have 300. So we ran again with 200, on two cores for each cluster:

| jobs with a second round | a robbed node | and a node away |
| --- | --- | --- |
| 0.5.0 | 21% | 61% |
| ten seconds, two runs | 11, 14% | 34, 34% |
| **90 s** | 13% | **16%** |

Lines alone took up to 13% there. What is left is batches from hosts whose clocks are minutes behind, a home's first batch, and copies that turn up late.
With many homes diverting, each names fewer batches than 90 s has. Dating a batch by its newest line would take a ninth of the hashes, but a stand-in would have to report that time.

The pages of statistics repeat their first page's verdicts, so those still ask about each batch.

## Second copies

A batch that lies on both its home and a stand-in is counted apart, row by row, for as long as it is in range. With a zone down, a broad query's CPU on the fleet grew from 2.7 to 7.5 ms a shard in two minutes.
Such copies came from the batches that were with a node as it stalled. A gateway allowed itself 256 at once, and robbed machines stall all the time.

A node that has come back from a stall within a second is now expected to do so again, for five minutes. The batches that it was sent wait for it, up to a second. New batches still go elsewhere after 100 ms, and those have one copy.
A node's first stall is treated as before, so a pause of a healthy node costs acknowledgements no more than it did.

In the router's test, twenty stalls of 300 ms now make no second copy. **The price is that those batches wait out the stall.** With the robbed node above, 31 batches were diverted in place of 55, and the acknowledgements' p99 went from 157 to 234 ms.

On the 60 machines, acknowledgements with a node away had a p99 of 549 ms, and 829 just after its return, against a goal of 300. That too follows a robbed gateway. The only one that took lines lost 0.1 of its cores before, and 4 to 5 in those seconds.
The median rose and fell with that, from 24 to 351 ms and back to 34, and was highest after the node's return. While single nodes paused and the gateway had its cores, the p99 was 147 ms.
