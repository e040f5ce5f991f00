# An archive that the replicas do not adopt

**Decision.** Each shard has a catalog in the object store, extended by create-if-absent. Any replica may build a segment from the batches that the catalog lacks. Replicas keep their own files, so nothing on the path of a write or a search changes.

## The problem

One process copied a whole backup, and a restore ingested it again. At 1.2 million lines a second neither can keep up.
A shard has no leader, and its replicas order and cut their batches differently, so there is no one file to upload.

## The options

Only the last was built.

| option | outcome |
| --- | --- |
| every replica uploads its own files | three times the bytes, and a recovery must still choose |
| one replica uploads its own files | After a take-over they overlap the last builder's, so every segment needs a mask. A quiet shard seals too seldom, and a file mixes retentions |
| the builder's segment replaces every replica's own | It saves two merges of three, an estimated 15% of ingest. But positions, marks, cursors and tails all rest on a replica's own files, and a bad builder would reach all three |
| **the builder makes segments for the archive alone** | A line is built once more on one replica, and read once more on another. One path then serves quiet shards, old formats, retentions, wrong clocks and deletes |

Timers decide only who goes first. Two builders at once waste an upload, since one commit fails.

**Votes do not count as editions.** If any commit voided the uploads in flight, each check by a peer would waste the builder's next segment during a backlog.

## What the tests found

`TestRandomFaults` runs three real stores and archivers on a fake clock. It delays, fails and garbles any request, loses replies, and kills or empties replicas, among resends, deletes, retention and flushes. At its first runs:

- **A flush returned too early.** A replica with a new log loaded the position that the old one had reached. If its first pass failed, that position was believed. It now counts only once its batch and tag have been found in the log.
- **Deleted text stayed.** Segments were passed over by the times of a delete's listed lines, which leaves out what only its query covers.
- **Garbage stayed for a day.** A failed commit's segment cannot be removed until the next edition, and nothing looked again then.

## Objects that the store loses

A bad segment blocked erasure and overlapping uploads for good. And with `shards/` removed, a flush vouched for 212,870 lines that were not there.

A bad segment may not say which batches it had, so no replica can tell that its replacement is whole. It is therefore removed as a loss, and every replica goes through its log again.
Damage must show in four downloads running, since a garbled one would otherwise take flushed lines out of the store for a while. A segment whose index lists batches that the replica lacks is kept, and reported.
A flush now lists each shard's segments and commits. Nothing reads a checked segment again just to look for damage.

## Cost

One shard of a million container lines, on three nodes that share three cores with SeaweedFS, from naming the archive to the end of the check. There were three runs, with tests running beside them.

| | builder | checker | third replica |
| --- | --- | --- | --- |
| CPU-µs a line | 25 to 29 | 67 to 68 | 1 |
| anonymous MiB before, and at the peak | 477 to 574; 637 | 448 to 563; 638 | 479 to 523; 532 |

The flush took 25 to 30 s, and made one segment of 44 MB. There were 13 to 15 PUTs, 255 to 272 GETs, 226 to 250 listings and one DELETE. Most are the polling of replicas that wait for a flush.

The checker's figure includes a wasted build and upload, since a flush gives the first replica only 15 s. That leaves about 42 µs for the check, which reads whole lines. `Digest` reads by column, and may show a cheaper way.

The first check rebuilt batches, and had not finished after 190 CPU-seconds: each 16 MiB of them takes a pass over the dense segment.
Reading each copy in its own order did not cure that, nor did asking for 8,192 lines at once. `segment.EachLine` makes one pass.
A builder still rebuilds batches, so expect that cost where its source is large and dense: old history, or a segment that is rewritten for a delete. Both [now work by column](archive-at-size.md).

## Details that the manual leaves out

- Each shard's lines go to the store once, and a second replica checks them.
- Each member tests which conditional writes a bucket enforces, before its first write and then every minute. If it ignores `If-None-Match`, `apply` and `recover` refuse it, and no node writes to it.
- Uploads that keep failing are tried less often, down to every 2 minutes, and at once for a flush. No new lines are uploaded without the spare room.
- `status` estimates the number of cold lines, which is "not known" until each shard has read the store since its nodes started. A preview of a shorter retention estimates the cold lines that would go.
- The receipts of requests are archived too, but stay on the nodes for their 7 days. Recovered receipts are cold, which is why a recovered cluster needs its archive for that long. A request whose receipt had yet to be uploaded can repeat if the rules have changed.
- The nodes keep trying to recover a shard after `recover` has failed. `recover` and `acknowledge` also say when the missing lines were saved.
- A flush and the daily check read the commits and deletes that a recovery would. Nodes log a warning when they upload lines again, which they also do if the store goes back.
- A revocation, a sign-out, `apply` and `retention` wait a few seconds for the store to have the change.
- A search that is over its budget streams its lines as it goes, and an answer that stops gives each shard's size.
