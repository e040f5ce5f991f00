# A past outage's batches are counted as ordinary ones

**Decision.** A gateway learns each diverted batch from its counts. It then tells the stand-in to *fold* the batch in with its ordinary ones,
and the home to watch for a copy. Nodes remember both lists by a digest. Nothing is stored or rewritten, and a lost list costs one round trip.

## The problem

A home cannot know that one of its batches was also stored on a stand-in. So stand-ins counted each diverted batch apart, row by row, and
the home was asked about each. A gateway remembered 2,048 of them. After two losses of all power, [the fleet](../testing/one-core-fleet.md) had more than that,
and a job took 1,075 shard requests instead of 618 until the run ended.

## The options

| option | what it needs | verdict |
| --- | --- | --- |
| Remember more batches | nothing new | Only reasoned about. It saves the round, but every request would carry the list, and every home would look each batch up |
| Stand-ins resend their batches home | a write path on nodes, a mark in three formats so that tails skip the copy, and proof that the gateway knew of the return before it began | Only reasoned about. It is the one lasting cure, but doubles those lines on disk and in every search's merge |
| The home skips the batches that a stand-in owns | the stand-in must answer, and must still hold them | Only reasoned about. A healthy home's lines would depend on another shard |
| **Fold, watch, and unfold on a conflict** | two lists a shard, held in memory | chosen |

Folding is safe because the home still says, from its count's own snapshot, which of the batches it holds. If it holds a folded one, or another
stand-in reports one, the stand-in is asked again without folding. That batch is never folded again.

A home looks each batch up once. After that it reads only the IDs of batches that arrive, so a long list costs a count nothing.

## What it gains

`BenchmarkCountAfterAnOutage`: a histogram of 400,000 lines in 20,000 batches, on three shards. c22ba71 and this change took turns, three times, on a busy machine.

| diverted batches | before: ms, requests, bytes | after |
| --- | --- | --- |
| none | 2.7, 3.4, 3.2; 3; 288 | 2.5, 2.2, 3.0; 3; 288 |
| 1,000 | 8.2, 9.6, 9.6; 3; 24,288 | 2.6, 3.1, 2.6; 3; 288 |
| 20,000 | 100, 131, 145; 5; 480,000 | 2.6, 2.7, 2.8; 3; 288 |

Each gateway's first count after an outage still pays the old price. So does a batch that really has two copies, and any past 131,072.

A dead shard's batches also used to go to one neighbour, which doubled its writes. They are now spread by a hash of their ID. That was not timed.

## What the simulation found

Seed 7100226 lost a healthy shard beside a stuck one. A shard's second question was fixed when it was first wanted, though it then waited behind a round of lines.
News that came meanwhile took yet another round, and conflicts made such news commoner. A waiting question is now kept up to date until it is sent.
