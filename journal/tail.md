# Following a shard that has no single log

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

## What is left

A late retry has a new arrival time, so if it is stored by a replica that still lacks the first copy, it is shown again. Judging by
timestamps alone would close that, but would turn every late line after any hedge into a gap.

## Numbers

Cursors measured 0.6 KB for a selective tail of 12 shards, 10 KB for `*`, and 27 and 46 KB at 600 shards.

The first version decoded each new batch and ran the plain matcher. Searching the batch in place, as a table of its own
(eec9854), in ns a line, over three alternating runs of `BenchmarkTailJob` on a busy machine:

| Query | Decoded | In place |
| --- | --- | --- |
| `88-4123` | 643 to 1,105 | 253 to 396 |
| `level:error` | 615 to 981 | 288 to 441 |
| `*` | 1,271 to 1,819 | 1,168 to 1,736 |
