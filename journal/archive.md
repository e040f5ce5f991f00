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
