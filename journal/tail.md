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
