# One way to sum

**Decision.** Counts, statistics, patterns and sorted lines go through one driver, in `read/sum`. Which shard counts a diverted batch is decided in `read/diverted`, a state machine with a model test. No message and no answer changed.

**Problem.** A review found that a stranger could own the merge, and could not safely change counting. `counter` both found the leading values and settled diverted batches, while it read the clock and drove the fan-out.
Each strategy had its own loop, its own clean-up, and its own copy of the rule about missing shards. Searching several clusters would have had to repeat all of that.

## What was removed

| | before | after |
| --- | --- | --- |
| Loops that wait for a sum's replies | 3: the counter's, the pager's, and that of a counted table | 1, `drive`. The round that fetches samples is still apart |
| Places that begin and end a sum's rounds, and give back its memory | 6 | 1. In both, the overview lends its own rounds |
| Copies of "the answer lacks what an earlier request lacked" | 3 | 1, in `follow` |
| Copies of "try to read everything, and keep that only if it is as whole" | 2 | 1, a pass with `orElse` |
| Copies of "reserve memory for the list in every request" | 2 | 1, in `ask` |
| Ways to wait for a turn among large sums | 2 | 1 |
| How statistics choose a strategy | Nested calls that tested `errManyCells` in three places | A list, the cheapest first |
| Fields that `counter` keeps for each shard | 13 | 2. The ledger has the rest |
| What summing can reach | All 116 methods of `search.Call`, and the fields of the call, the service and the permit | `Host`, with 10 methods, and `Rounds`, with 13 |
| What the decision on diverted batches can reach | The same, the clock and the rounds | Replies, and a time that is passed in |

| lines, without tests | before | after |
| --- | --- | --- |
| `read/search` | 10,466 | 5,964 |
| `read/sum` | | 4,142 |
| `read/diverted` | | 1,081 |
| All three | 10,466 | **11,187** |
| All three, less comments, blank lines and imports | 7,732 | 8,050 |

**The total grew by 721 lines, and the review expected it to fall by 500 to 800.** The copies in the first table were only 5 to 15 lines each. The two interfaces, their adapters and the ledger's accessors cost more than that.
The bulk is not repetition: it is the ranking proofs, the pager's memory, the dictionaries and the lists of batches, each of which has a measured reason. Deleting lines now means deleting one of those.

## How we know that nothing changed

A seed of the simulation replays exactly, and its outcome has a digest of the history: the time of each event, the order and kinds of the messages, and each answer's numbers of lines and shards. The judge checks the answers' contents. So each step was built beside the one before it, and both ran the same fresh seeds with `-sums`.

| step | same digest | fresh seeds with no violation |
| --- | --- | --- |
| The driver, still inside `search` | 60 of 60 | 600 |
| The ledger | 98 of 100. The other two use receipts, and differ between runs of one build too | 600 |
| The move, behind `Host` and `Rounds` | 80 of 80, with `-delete` | 600 |

A third of each 600 had `-pairs`, and a third `-delete`. Comparing digests took under two minutes, and shows that no round was added, dropped or reordered. It suits any change that should only move code.
The fault tool then checked 1,209 answers, 83 of them statistics, through six kills and pauses of nodes, and no promise was broken.

Three things do differ, and none is in an answer's lines, counts or verdict. A count gives back the memory of its replies before it writes the answer. The reason for a missing shard is read when its pass ends, and not when the summary is written.
A trace counts the wait for a large tally's turn as admission.

## The ledger's model

The model has two to four shards, and up to three counts at once on one gateway's memory. Batches and their copies turn up at any time, some on only one replica. Shards fall silent, lack the lists, overflow, answer late, and stop between pages.
Each batch is one row, so the parts of a sum say how often it was counted. The test requires that no batch is counted twice, that an answered shard's saved batches are all counted, and that an undisturbed count is complete.

It runs about 100,000 counts in 3 s, and **found no bug**. It found 12 of 13 planted ones in a single run. The other needs a batch that changes its home, which the model lacks and two tests in `search` cover.
It reaches stand-ins with too many batches, which the simulation does not. The driver's own test finds the planted bug that [the simulation could not](../testing/simulated-sums.md): forgetting a shard that missed only the ranking.

## Speed

On two cores of a Xeon at 2.8 GHz, with a load average of 50 to 130, so only the allocations are precise. The builds ran in turn.

| `BenchmarkGateway`, 600 shards, 150 jobs | CPU ms a job | allocations for a job's two runs |
| --- | --- | --- |
| The start | 25.6, 28.7 | 63,277, 63,325 |
| With the driver | 28.1, 27.6 | 63,325, 63,346 |
| The same, after unrelated changes to the output | 33.7, 33.2 | 65,957, 65,953 |
| With the ledger | 22.1, 30.2 | 66,099, 65,934 |
| After the move | 30.3, 27.0 | 66,035, 65,969 |

Bytes from the shards and second rounds were equal in every run. `BenchmarkTally` makes the same allocations in all four cases, and its times overlap: 1.2 to 2.0 ms against 1.4 to 1.6 ms for a histogram of five values.

## Options

| option | outcome |
| --- | --- |
| One gathering, with every count as pages of cells | Not built. Histograms would lose their arrays and lists their dictionaries, on the main job: see [one table](statistics-one-table.md) and [first-round bytes](../searching/first-round-bytes.md). So there are two gatherings under one driver |
| The recount of leading values as a second pass | Not built. A pass waits for every shard, and the recount begins while slow shards are still at work on their first replies. It stays inside the counter |
| A strategy as `next(last outcome)` | Every strategy would switch on its own phase. A pass that names its successor reads in order |
| The ledger calls back to ask a shard | That is I/O in disguise. `Add` returns the shards that are concerned, and the digests show that the order of requests held |
| Typed requests in place of `msg.Count` | **Not done.** A node must serve older gateways, and a gateway must ask older nodes, until the cluster version rises. Both would need two paths for a release |

## What a source is

The driver sees numbered sources behind `Rounds`, whose comment has the three rules that they must keep. Its tests sum from plain functions that are no shards, with pages of any size.
A remote cluster can keep those rules: it settles its own diverted batches, so it gives none apart, and each page covers its own range of places, so pages need not come from one gateway.

Two things will have to change for it. Credit is divided evenly, and a remote needs the share of all its shards. The ledger must be told which sources are this cluster's shards.
