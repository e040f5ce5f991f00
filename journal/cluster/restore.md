# Restoring only into an empty cluster or dataset

## The problem

A restore merged any backups into a live cluster. Each consequence had its own mechanism:

| since | a restore had to |
| --- | --- |
| the cluster might hold a batch on any shard | ask every shard about every page |
| that cannot see a lost disk, or another restore's write | take [a lock](restore-lock.md), with `--force` |
| the cluster's own batches had to go back where they were | tell own backups from others, and allow for growths since, and for forgotten ones |
| a backup's deletes could reach live or lost lines | count those first on every shard, with `--apply-deletes` |
| an earlier restore could have put lines out of a later delete's reach | guess when, and say to repeat the delete |
| it might stop half way | put every shard in doubt, so that every answer was partial until an acknowledgement |

The [archive](cold.md) now mends a cluster that has lost lines. Backups only need to open.

## The design

The target must be empty: the whole cluster, or one dataset. Every batch then goes to the home of its ID, so overlapping backups, a second run and a sender's retry all meet on one shard.
Senders may start as soon as the restore is recorded. Their batches lie by ID too, and arrive too late for the backups' rules.

The record is a setting, so it survives a loss of control's state, and changes no shard's epoch. It has the datasets and the latest timestamp, and only searches that touch both are partial.
The command learns that timestamp by reading the backups through first. That also finds damage while the target is still empty.

| question | chosen | rejected |
| --- | --- | --- |
| A dataset beside the originals: a shard holds one batch for each ID | A new digest in the ID, from the old ID and the dataset. Ties keep their order | An exclusive or with the dataset: a backup of the copy would then give the original's ID back |
| Deleted lines under a new ID, which no record lists | Tombstones | Leaving them out: a delete between two runs would then give one ID two numberings of its lines |
| Nodes look for tombstones only if they have a record | One record that deletes nothing | Always looking, which every search of every cluster would pay for |
| The backups' deletes, beside live lines | Sent with each page, cut down to its batches, and never committed | Committing them for that dataset alone: every record would need new IDs and a new encryption, and each restore would use up as many of the 1,000 deletes |
| Which later commands may add to a target | Those with the same clusters and the same deletes | The same command alone, which stops parts on several machines. Any backup of that cluster, which lets a chain be split across a delete, and brings lines back |
| A cluster that is empty through a loss | Refused: a disk may come back | |
| A dataset that does not exist | Refused | Adding it: a first dataset turns away senders whose `X-Scope-OrgID` has no alias |

## What went wrong on the way

- The first version asked whether the target was empty, and then committed records. A cluster that has lost a delete's record answers no question, and a backup is the way to supply it. `TestARestoreSuppliesARecordThatEveryMemberHasLost` failed. The cluster's own records now go first.
- Removing the two old questions from `msg.Export` made a new node ignore them. During an upgrade, an old gateway would have read that as "these deletes remove no line". That was found by reading. Nodes now refuse them.
- `backup` had warned of an unfinished restore through its doubt, and fell silent when that went. It copied 5,460 of a dataset's 45,000 lines without a word, and now warns again.
- In a rolling upgrade from cluster version 2, an old controller refused a restore only as an unknown JSON field. The gateway now refuses it first.

## What it gained and cost

The product lost about 790 lines and gained about 865. The six mechanisms above went, and `--into`, the record and the check for emptiness came. Most of the old restore's bulk had already gone with [delete rules](delete-rules.md) and [homes by ID](../ingest/own-keys.md#homes).

It is no quicker at a small size. A million lines in 5,000 batches took 1.8 to 2.1 s before, and 1.7 to 1.9 s after, in three runs each, into 12 shards on three cores. Larger clusters were not timed.

Lost or expired lines can no longer be put back among live ones. They come back in another dataset, with the rest of their backup, so a search of all datasets shows the survivors twice.
A restore that an earlier program left unfinished cannot be continued, since nothing says that its target was empty. Its doubt stays until it is acknowledged.

The map keeps the lock's two fields unread, since members of both programs compare sums of the map during an upgrade. `RestoreReason` stays, for stored maps.

## Deletes with no query

Such a delete lists only the lines that it found, so nothing can tell which of an older backup's other lines it would have taken. The only safe course is to refuse the backup.
That was tried, with `--forget-query` to go on. It refused four of the nine sample restores of earlier releases, in none of which a deleted line comes back. Those commands must keep working, so the restore warns instead, also without `--yes`.

## When `--since` reads more

Lines that were restored, copied back or saved late keep their old arrival, so `--since` sometimes reads more:

| if, within `--since`, a shard | it is read |
| --- | --- |
| gained a replica on a new node | whole |
| had a node restart or change, and also a restore or a loss. Any loss within the retention counts | whole |
| still had replicas that differed from an earlier outage | from the start of that outage |
| took lines over a minute after their arrival, by a node's clock, as from a frozen gateway or a restore | from that arrival |

## Removed datasets, and old directories

A restore leaves out the lines of a dataset that any backup of their cluster, or of a cluster restored from it, knows to have been removed. It names the saved searches and alert rules whose roles do not exist. If two replicas of a shard are instead copied back together from old directories, the shard is stranded, provided that some member can tell.
