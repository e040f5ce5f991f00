# A retry is stored anew if all its lines went to a dataset that has been removed

State: fixed

**Found by** an independent check of clients' records.

**How it shows.** A rule or an alias leads every line of a keyed request to one dataset. That is removed, and the request is sent again. Its lines are stored where they now lead, though they should count as dropped. 0.3.1 does the same.

A later check of clients' records found the same for lines that a resend had made up. If only their dataset is removed, the next resend finds its first try, and makes them up again.

**Cause.** A removal erases the batches within moments, with their IDs. Only a batch in another dataset can then show that there was a first try.

**Why it was left at first.** The cluster looks the same as if the first try had never come. Going by the lines' dates would drop backlogs that were never stored. A fix needs each removal to keep the IDs of its batches, as a delete's record does.

**Options that were worked through, and not built.**

| option | drawback |
| --- | --- |
| Count a removed dataset's batches until they are erased | That takes moments, so the answer would depend on a race |
| Make a delete of the dataset's lines at each removal | A record has at most 100,000 batches, a cluster takes 1,000 records, and a delete needs every shard |
| Refuse each keyed request that is dated before the removal and would have led there | It refuses the backlog of every sender that was moved off the dataset, which is the usual case |
| Have nodes keep the IDs | Repairs, backups and the archive would have to carry them, which members of 0.3.2 do not |

**Fix.** The request's [receipt](../../ingest/retry-receipts.md) lies in a dataset of its own, which a removal leaves alone. With a key or `_id`s, lines that it sent to a removed dataset count as dropped. Without, they are stored anew, as after a delete, since an equal request need not be a retry.

**Test.** `TestARetryRevivesNoLinesOfARemovedDataset` and `TestLinesWithNoKeyAreStoredAnewOnceTheirDatasetIsRemoved` in `write/intake`.
