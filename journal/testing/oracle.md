# Checking every answer over two billion lines

**Decision.** The load tool checks answers by generating the lines again, and stores none of them.

## The problem

A latency figure means nothing unless the answers were right. The full-size run has over 2
billion lines and 30,000 jobs, with feeders and searchers on separate machines. They can share
flags beforehand and about 40 MB of files afterwards. Lines are in flight during every search, so
there is no single right answer. And a checker that works during the run takes the cluster's CPU.

## What we built

A batch is a pure function of the seed, the sender and the second. Feeders record when each
batch was sent and acknowledged, in about 2 bytes. Searchers record a fingerprint of each line.
Afterwards one pass makes every line again and tallies it against the answers that it matches
(456f1ff). Tallies add up, so the pass splits over cores and machines.

## Options

| option | outcome |
| --- | --- |
| Keep the lines, filter and sort for each search | 520 GB, read 57,000 times. Kept only as the tests' fake gateway |
| Ask the generator's structure where an order or trace lies | Not built. It would be quicker, but it trusts that an ID appears only where it was meant to, and cannot do phrases or expressions |
| One hash for each answer | Not enough: with a few hundred lines in flight, any subset of them is right. It serves for exports of settled time |
| Collect each search's candidates, then walk them beside the answer | Not built. One wrongly empty answer to `level:error` would collect 100M lines, and a fingerprint collision would be a false alarm |
| Give each line its verdict during the pass | Chosen. Memory is fixed for each answer. A collision can only hide a fault, so 24 bits are enough |

Counts are kept once for each filter, between the edges of all its buckets. A line then corrects
only the few counts that were asked before its acknowledgement.

## The cost of a line

Measured on 14M to 29M lines of a simulated full-size record with 56,916 answers, on 7 threads of a busy
32-core machine. We had guessed 1 µs.

| finding the filters that a line might match | CPU a line |
| --- | --- |
| by each filter's last word (456f1ff) | 3.4 µs |
| by its last two words (b943fa7) | 2.0 µs |

The last word of `web-17` or `88-4123` is a small number, which most lines hold, so nearly every
line was tested against dozens of filters. The store's index meets the same trap. Making the line
is now 0.24 µs; the largest share, 0.6 µs, goes to substrings and expressions, which have no whole word.

## Is the oracle itself right?

- It shares no code with the query package. The tests' fake gateway uses that package, so each checks the other, on every shape of line.
- Fifteen faults are planted in that gateway, such as a line dropped, repeated, altered or moved by a nanosecond, and a count in the wrong bucket. Each must be reported.
- It passed VictoriaLogs, written by other people, on every kind of search at the first try.
- It then failed VictoriaLogs on lines whose field names never repeat, and was right. In a repeat without the tool the peer kept 39,508 of 49,890 acknowledged lines, and logged that it ignores rows past 2,000 names in a block.

## Two clocks

Loading 30 minutes of history takes minutes. On the wall clock, that leaves either a gap before
the live lines or timestamps in the future. So logs and questions have their own clock, and every
search gives an absolute range. That also lets the benchmark give two stores identical work.

## The machines' clocks

On separate machines the feeders' and the searcher's clocks [drifted 120 to 160 ms apart](fleet-run.md#a-false-alarm),
past the check's fixed slack of 100 ms. An offset given by hand was a guess, made after the run.

| reference | verdict |
| --- | --- |
| HTTP's `Date` header | Whole seconds. Hunting for the second's edge takes many requests, and starts again after a step |
| a summary's `to` | It needs a search token, which feeders lack, and costs a fan-out |
| a listener in the load tool | One more port to open, and a process that must outlive the others |
| a header on the gateway's `/healthz` | Chosen: one line in the product, no token, and a path that senders already reach |

A reading bounds the offset by its round trip, so the check uses bounds and not an estimate. A request's time
lies within those of the readings before and after it, which holds for drift and for steps alike. That made the fixed slack
needless: the tests catch a line that is missing, or early, by 15 ms, under skews of up to 3 s.

Each process also starts by its first reading. Otherwise a searcher with a slow clock would never ask for the newest
lines, and those are the ones that test the read barrier.

## Being fair to the peer

The first generator compressed too well: the peer took 25 B a line, against the 34 expected of
such logs. Span IDs, coordinates and offsets brought it to 34.2 at 5M lines.

Asked with bare expressions, the peer spent 5.8 CPU-s on such a job at 5M lines. At 50 jobs a
second, that kind alone would have filled the machine and flattered every latency ratio. It now
gets word filters ahead of each expression (b943fa7). For the newest 500, its `limit` parameter
beat a plain sort and limit, by 129 CPU-ms to 142 (geometric mean, one run each), so it gets that.
