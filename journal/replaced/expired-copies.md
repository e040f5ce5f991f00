# An expired copy makes way for a new one

**Replaced** by [masks](../storage/batch-index.md), the option that this entry turned down.

**Decision.** When a batch is saved again and the log holds a copy from before the horizon, the store rewrites
that copy's segment without its expired batches, and then appends the new copy at a new position. A replica
treats an expired copy as absent when it compares logs. Writes and listings carry their sender's horizon, and the
log records it. A restore gives expired batches a new arrival, and goes through the same path.

## The problem

Retention deletes whole segments, so a batch outlives the horizon by up to a quarter of the retention, or for good
once retention is turned off. At b2e3646 `Store.Append` confirmed a duplicate of such a batch. An independent check
resent a keyed request just after the horizon had passed it, got 200, and lost the lines 6 s later. A restore
skipped expired batches, and still counted them as restored.

The two confirming replicas are the easy part. The third may miss the retry, keep its old copy, see the batch in a
peer's listing, find it "held", move its cursor, and then delete it. From then on it passes barriers without a saved
batch. Any design must tell that replica something, and the only thing that replicas tell each other is a new position.

## Options

Only the last was built. The others were reasoned about, and dropped for the reason given.

| Option | Why not |
| --- | --- |
| keep the old copy's segment for another retention | no new position, so the third replica never hears of it. It also keeps other lines twice as long |
| list those holds in every barrier | unbounded after a restore, and a replica that has already deleted its copy would not fetch it |
| give the new copy another ID | both copies show until the old segment goes, and line IDs change |
| divert the new copy to another shard | searches already drop repeats of diverted batches, but a cluster of one shard has no stand-in |
| answer 503 until the old copy has gone | up to 3.5 days at a retention of 14, and for ever if retention is off, which is when people restore |
| hold both copies and mask the old | needs a mask in every scan and count of the engine |
| **rewrite the segment on demand** | chosen: no change to the segment format or the engine, and the rest is the ordinary protocol |

The first guess was that the horizon in the map would do. It does not: nodes hear of a move up to 5 s late, save
it up to a minute late, and may be cut off from control. Hence the horizon in writes, listings and the log. The
simulation finds a planted bug for the first two (`internal/testing/sim/retention_bugs_test.go`). The third has only a store test.

A restore could give every batch a new arrival, which is simpler. Restoring 14 days under a retention of 14 would then
need room for 28. So only expired batches get one.

## Evidence

The simulation keeps, for each acknowledgement, the time from which its batch is owed, so it checks late retries and
restores as it does any write. At cb0b9f7 it found all twelve planted bugs of retention and backup, with `-retention`
and seeds from 800000. Ten took at most 6 seeds. A write without its horizon took 30, and a listing without it 163.

## What is left

- A retry just *before* the horizon passes is a plain duplicate, and goes with its first copy. Those lines were kept
  for a whole retention. Renewing them would need the swap of two live copies to be atomic on three replicas.
- A trim runs in the merge job, and its cost on a full-sized segment was not measured. The writer is told "busy" meanwhile.
