# Statistics in the simulation and the fault tool

**Decision.** The simulation asks for counts by a field, statistics, sorted lines and patterns, and judges each by a plain loop over the lines that were sent. The fault tool asks for statistics.

**Problem.** That code decides which shard counts each diverted batch, and has five strategies. It was tested only on stores that stood still.

**The judge.** A write or a delete may be under way, so there is not always one right answer. The judge works out the lines that an answer must cover, and those that it may.
A count, sum, maximum, minimum or number of distinct values must lie between its results for those two sets. A mean is checked only if the sets are equal. No group may be left out that is surely higher than one which is given.

**Reaching the strategies.** They begin at 2,000 to 32,000 groups on a shard, and a history has a few hundred lines.

| option | outcome |
| --- | --- |
| Histories of 100,000 lines | Not tried. Each seed would take seconds, and not a quarter of one |
| A setting for the thresholds | It would exist only for tests |
| **The simulated node lowers the credit in each request** | Chosen. A gateway cannot tell that from a node with more groups |

Of 2,000 seeds, 1,103 then asked for later pages, 1,474 ranked by an extreme, 1,060 summed only a ranking's groups, and 274 summed the highest partitions. In 463, a complete sum covered a batch that lay on two shards.

**It found two wrong answers:** [a top that lacked a row](../bugs/fixed/bug-top-loses-a-row-between-rounds.md), and [a partial sum that lacked an answered shard's lines](../bugs/fixed/bug-stand-in-answers-for-a-short-home.md). With both fixed, 4,500 more seeds found no wrong sum.

**A wrong guess.** The judge first held a partial top to the rule of a complete one. But a shard can help to choose the groups and then go missing, so the rows that are given may be lower than others. The manual promises the ranking only for complete answers.

**Planted bugs.** All nine are found. Counting a diverted batch twice takes 10 seeds, and the rarest bug takes 1,100. A tenth bug forgot that a shard was missing from the ranking, and 1,600 seeds did not find it. The likely reason is that such a shard is missing from the second round too.

**Percentiles and subqueries** came later. A percentile is checked, like a mean, only if the two sets are equal, and to within 1%. A subquery narrows a question to the requests of its own lines,
so the same judge serves, and any value that the subquery loses shows as a missing line. A value too many would not show.
With deletes in every history, 3,300 seeds found no wrong answer. A planted bug that lets a partial subquery pass for complete takes 167 seeds.

One of those seeds failed the check that a stuck shard costs no other shard. That check slows every node so that four rounds fit. The lowered credit added a round, and a shard that moved during the question needed a fifth.
The answer was rightly partial, and the check is unchanged.

**Not covered:** `first`, `last`, `values`, comparisons, and a stand-in with too many diverted batches to count apart.
