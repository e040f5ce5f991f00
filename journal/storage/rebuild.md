# Rebuilding a replica from whole segments

**Decision.** A replica that is far behind copies a peer's segments whole.

## The problem

A replica of the fleet's 14 days has 2.4 billion lines in 8 million batches. The goal is to copy it at
100 MB/s while searches keep their speed. An ordinary pull copies batches: the source decodes each from its
segment and encodes it as a payload, and the target logs, indexes, seals and merges it. That costs the target
what ingest does, on the order of a microsecond a line or more. At about 20 bytes a line, 100 MB/s is 5 million lines a second.

## Options

**Batch by batch** (3f3c5f3). It is still how a replica catches up, and the fallback for a segment that does not fit.
No timing of a rebuild by this path survives.

**Whole segments** (71f28a3). A replica that lacks the first 64 batches of a peer's segment takes the file as it
is, checks it, and gives its batches the peer's positions. At the end of that peer's log it takes over the peer's
cursors, so the second peer does not list its log again. The price is that a segment fits only past the end of the
log. So a lost replica refuses gateways' writes, and stays with one source.

## What was wrong with the first version

- **The throttle leaked** (fixed in b693056). The wait after a part belonged to the transfer, and a transfer ends
  with its segment. So segments of one part were never throttled. A test that wanted a slow rebuild got a fast one.
- **Writes stopped when the rebuild ended** (b693056). The new log is unknown to its peers, which list it from the
  start. They counted every position not yet listed as a batch that they lacked, and a replica that lacks 16 refuses
  writes. Both peers did so together. It takes a log of over 8,192 batches, which no test had. They now scale what is
  unlisted by the share that was missing from the last listing.
- **A restart beside a rebuild waited for all of it** (b693056); see [replication](../cluster/replication.md).
- **The network and the disk took turns** (99b1624). Up to four parts now wait to be written. One replica of 28.8M
  lines and 530 MB, from the node's start to its proof, under 50 jobs a second, on a machine at a load average of 90
  to 150: 8.2 and 6.1 s before, 5.7 and 5.4 s after. That is too few runs on too busy a machine to size the gain.

## What slows searches

We expected the copy to be the cost, but a node that was only
restarted did as badly, so the cause is a cold cache. At 72a8e5f job p99 went from 34 ms to 128 in a rebuild, and to 144 after a restart. Once sealed
blocks were ready for their first count (9461969) and a starting replica warmed its last hour (c096737), it went from 16 ms to between 35 and 44.

Other work shared the disk. In the run at 72a8e5f, acknowledgement p99 was 264 ms while a node was silent. We did not find why, and it did not recur
in three runs with a separate process timing `fdatasync`. In a run at 9461969 that process saw up to 960 ms, and the rebuild took 29 s. It was still
going when a second node was paused, so the shards that they shared were rightly missing.

At 8436df8 the p99 was still 2.2 to 2.6 times its usual value. Listing the slow jobs showed two causes.

**The peers' lookups** (fixed in 2394e94). Our five-second window had ended before the worst second, which comes when the rebuilt replica is
added. Both peers then list its whole log, and we had reckoned a lookup to be cheap. Each decoded the headers of a whole block. The nodes took five more
cores for a second, jobs took up to 85 ms, and the cost grows with the log. A lookup now notes the batches that follow it.

**The stand-in has never been searched.** Its blocks are loaded, but it remembers no query, so for a few seconds the popular ones cost what
new ones do. A node that was killed and kept its disk, so that nothing was copied, gave 2.2 times as well (one run). Where requests stall, hedges keep the stand-in warm.

Job p99 in ms, calm and then in the 10 s after a node is emptied. Each pair of rows is three alternating runs.

| | first | second | third |
| --- | --- | --- | --- |
| 1% of requests stall, 10 cores: before | 19, 58 | 19, 63 | 19, 37 |
| with the quick lookup | 21, 24 | 19, 24 | 20, 23 |
| no stalls, 32 cores: before (c49b417) | 7.0, 18 | 7.7, 24 | 9.4, 19 |
| with the quick lookup | 7.9, 25 | 8.8, 22 | 8.1, 18 |
| no stalls, 10 cores: with the quick lookup | 8.0, 17 | 6.7, 13 | 6.8, 20 |
| and one request in 100 copied to the stand-in (23a073f) | 7.1, 15 | 7.2, 11 | 7.4, 15 |

On 32 cores the lookups had processors to spare, so the fix shows only in CPU: 1.0 to 1.2 cores over the last 5 s, against 1.8 to 2.1.
Copying requests saved 2 to 5 ms, for a few seconds after a failure, and still missed 2x in two runs. It costs 1% more work at all times,
so b25ffff removes it.

## Left as it is

Both peers still list a rebuilt log once, at about 50 bytes a batch. The new replica could tell them which
of their own positions it came from. That would be one more safety rule, to save about 2% of the rebuild's bytes.

A change of epoch drops the segment that is half copied. An emptied member sees two or three, since it is dropped after 3 s
and comes back as a learner. In the runs above 5 to 10% more bytes were copied than were kept.
