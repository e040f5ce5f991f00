# Following a shard that has no single log

**Decision.** A tail keeps a position in each replica's log, and a window of the batch IDs that it has shown. Replicas remember how their cursors moved as their logs grew. Where a tail cannot tell whether a line is new, it announces a gap.

## The problem

A live tail must show late lines, so it follows arrival. But a shard has three logs in three orders, and a round
may be answered by any replica: after a failure, and also whenever a hedge wins. The tail must not repeat a line
or skip one silently, and a gateway may keep nothing between connections.

## Options

The first four were rejected by counterexample, and not built.

| Option | Why not |
| --- | --- |
| timestamps | misses late lines |
| one replica's position, and a gap at each failover | hedges move about one round in a hundred, so gaps would be routine |
| the batch's arrival time, with a window of IDs | a batch from a gateway with a slow clock falls behind the window, and nobody can tell |
| exact: forget a batch only once every peer's mark covers it | needs replicas to exchange more than their cursors, and still needs a fallback for a dead peer |
| **a mark in each log, and a window of IDs** (c02bef8) | chosen |

The marks come free: a replica's cursor into a peer's log is a prefix of that log that the tail has passed, once it has
read all of the replica's own. So no clock decides what is *skipped*. Clocks decide only whether a batch past the mark is
surely new. If neither its arrival nor its first timestamp says so, the tail announces a gap.

The cursors in the replica's saved record would have needed no change to the replica, but they are up to 10 s old, and absent for
a new cluster's first 10 s. The barrier's verdict hands over the live ones instead.

A replica that has just come back is the bad case: its catch-up lies past its mark and looks old, and gateways
return to it at once. So it refuses such a round, a peer answers, and the peer's next pull moves the mark. Only as a last
resort does it answer, with a gap.

Diverted batches are remembered under their home shard, which removes their repeats with no further state.

## Late retries

That design judged a batch to be new if its arrival time was. But a retry has a new arrival time. Stored by a replica that
still lacked the first copy, or by the home of a diverted batch, it was shown again. By the code, so was a batch that a
damaged replica fetched anew.

| Option | Outcome |
| --- | --- |
| clients drop the last 100,000 IDs (2d4f314) | hid it from our own clients only, and only for minutes on a busy tail. Removed |
| judge by timestamps alone | not built: after any hedge, every late line would be a gap |
| **replicas remember their cursors as the log grows** (ef60add) | chosen |

It is close to the "exact" option above, and the guess that this needs replicas to exchange more was wrong. A replica
needs only its own past: by which position it held a given prefix of a peer's log. It stores no batch twice, so anything
later is new. The history costs about 100 KB a replica, and no arrival time decides any more.

A trial on 6 real nodes sent 20 one-line keyed requests a second for about 3 minutes, a fifth of them up to a minute late, and with
each a retry of a random earlier one. Seven times it paused nodes for 12 s, or killed one. Each cell has two seeds, of
about 2,700 lines each:

| Faults | Repeats, before | Repeats, after | Lines left out, before | After |
| --- | --- | --- | --- | --- |
| one node at a time | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| also two of a shard's three | 79, 92 | 0, 0 | 16, 14 | 15, 17 |

The runs that left lines out announced about 100 gaps each. A late line that is diverted has no position in its home's log, and
cannot be told from a retry of one that was shown. Asking the home is no way out, as it is down. `TestLateRetryIsNotRepeated`
keeps the three cases.

## Polling

A tail polls, so that each round can be hedged like any other. At first each tail's interval grew with the shards, to 900 ms at 600.
Now a gateway's tails share 3,000 requests a second (ef60add), so five or more cost what they did and fewer are sooner. One tail's
median delivery at 600 shards, in three alternating runs of `BenchmarkEndpoints` on an idle machine: 576, 325 and 474 ms
before, and 113, 133 and 94 ms after.

## Numbers

Before ef60add, cursors measured 0.6 KB for a selective tail of 12 shards, 10 KB for `*`, and 27 and 46 KB at 600 shards.

The first version decoded each new batch and ran the plain matcher. Searching the batch in place, as a table of its own
(eec9854), in ns a line, over three alternating runs of `BenchmarkTailJob` on a busy machine:

| Query | Decoded | In place |
| --- | --- | --- |
| `88-4123` | 643 to 1,105 | 253 to 396 |
| `level:error` | 615 to 981 | 288 to 441 |
| `*` | 1,271 to 1,819 | 1,168 to 1,736 |

## The rules in detail

| Cause of a gap | When |
| --- | --- |
| too far behind | the reader is slow, or was away, by over 2 million lines of that shard. A tail that matches none of the excess reads on, unless its query is costly |
| expired or in repair | lines were deleted before the tail reached them, or the reader was behind by more than the retention. Also, lines arrive that could be a retry of *forgotten* ones that have expired, in a tail that is older than the retention. Or a repair copies [cold lines](../../docs/archive.md#cold-lines) from before the tail began |
| a loss | the shard accepted a loss, or was restored, since the tail last heard from it. From then on, lines that arrive could be *forgotten* ones that were brought back |
| a late start | the shard could not be reached when the tail began |
| a change of replicas | the tail had to move to another replica, and cannot tell which lines there it has shown. That replica had been out of touch with the first for over 8 s, was repaired, last started under an earlier release, or over 8,192 matching batches arrived between two of its pulls. In that case, or if a later flood finds over 2,048 batches that no peer had pulled, lines as old as those stay in doubt until the first replica is back |
| late lines for a shard that is down | they went to [another shard](../../docs/replication.md#writing) and could be a retry of *forgotten* ones, or they come later and could be a retry of forgotten ones that went there. The tail asks the shards on which it read those, and one replica of each is enough. There is a gap only if they are a retry, or if no replica that has kept up answers within four tries, or one at the start of a connection |

A tail never repeats a line: where it cannot tell, it announces a gap. Its cursor lists the batches that it showed in the last 8 s,
the 1,024 before those with the latest timestamps, and 2,048 that are dated ahead. It lists more, up to 8,192 in all, while a shard is down or behind,
or if they are dated up to 10 minutes ahead. Any others are *forgotten*: the
cursor has only the span of their timestamps, with up to four separate spans for those dated ahead. A line outside those spans is never taken for a retry.
It is a [known issue](../bugs/open/bug-tail-skips-beside-wrong-clock.md) that lines on time can fall in a span of those dated ahead, and be left out while their shard has no replica to ask.
A request that is [stored again](../storage/batch-index.md) is shown only if it first came before the tail began.
Like a search, a tail can show a line whose request was never acknowledged.
It can also show one that was acknowledged shortly before it began, if the write was diverted, and its copy on the other shard is saved only afterwards.
A check of clients' histories saw such a copy once, 2.3 s after the acknowledgement and 2.5 s after a gateway's cut had healed. That looked like
[cold lines after a repair](../bugs/fixed/bug-tail-shows-cold-lines-after-repair.md), but the IDs were those of a fresh retry. To leave the copy out by its arrival would be wrong,
as it may be the only one of a slow write, which the tail owes. `TestTailBeginsBetweenTwoCopiesOfABatch` keeps the cases.

A gateway polls each shard once for all of its tails that read the same datasets. It does so every 50 to 900 ms: at 600 shards, every
200 ms for one tail, and every 900 ms for five or more. On a few shards, with 100 tails, it is every 333 ms.
A tail asks for itself when it connects, falls behind, matches very much or has a costly query. Each such round costs about as much as a search.
A tail counts as a [stream](credit.md#streams). It holds 256 KiB of the gateway's search memory, and up to
1 MiB while it catches up. Cancelling it frees that at once.

## Speed of tails, context and fields

These figures are from commit 4ed6b19 or shortly before.

```sh
go test ./internal/read/explore -run '^$' -bench Endpoints -benchtime 20x
```

That times 20 requests in turn, through one gateway and 12 nodes that hold 3.6 million generated lines and take no
others, from 10 s after the last was saved. The table has one run's median and slowest, in milliseconds. The whole cluster
ran on 4 cores of a 32-core AMD EPYC, which it had to itself while the other cores were busy.

| Request | 12 shards: median | slowest | 600 shards: median | slowest |
| --- | --- | --- | --- | --- |
| context, the line alone | 2.5 | 3.6 | 15 | 19 |
| context, 20 lines on each side | 11 | 15 | 43 | 52 |
| the same, for one host | 4.4 | 8.1 | 21 | 25 |
| context, 5,000 on each side | 55 | 66 | 179 | 214 |
| field names | 1.8 | 6.5 | 15 | 69 |
| values of `service` | 2.0 | 3.4 | 16 | 21 |
| values of `host`, of which there are 4,000 | 3.9 | 6.5 | 21 | 32 |
| values of `trace_id` | 233 | 462 | 439 | 682 |
| the same, with a prefix | 255 | 290 | 406 | 467 |
| tail, from a line's acknowledgement to its delivery | 25 | 49 | 99 | 181 |

Listing an ID-like field reads each line's value two or three times. While a shard cannot answer, each round of a tail waits
for it, for up to 900 ms.
