# One lock on restores

The lock is gone: [a restore now needs an empty target](restore.md).

## The problem

A batch with no key used to lie on whichever shard a round robin gave it. Its own cluster's backup puts it back there, and any other cluster's puts it at the home of its ID.
If both copies come to exist, neither is marked as diverted, and a count has both. A restore therefore asks every shard first. But it cannot see a lost disk, or another restore's write that is on its way.

The second was met with a claim on each page at the controller, and an intent on each page at the nodes: 340 lines, which a restart of the nodes still defeated.

## What changed

[Every new batch's home follows from its ID](../ingest/own-keys.md#homes). In a cluster created since, all restores choose the same shard, so they need no lock at all. The map records that at creation.
Nothing in a batch says how it was placed, so an older cluster stays in doubt for good. There, the two rare restores are refused.

| option for the lock | result |
| --- | --- |
| A lease in the controller's memory | It ends with its time or its controller, and a stalled gateway's write does not. That is what had needed intents |
| A deadline on each write | Nodes would judge it by their clocks, and a wrong clock would stop a restore |
| Own backups go by ID too, so that all agree | A lost disk that is put back then doubles the count, [as it once did](../bugs/fixed/bug-restore-and-disk-double-a-count.md) |
| **A lock in the map, held until the restore has finished** | Chosen. Once every batch is saved, a late write finds its copy, and any later restore finds it too |

The first draft let one command hold the lock. But the parts of one backup are restored from several machines at once, so restores from one cluster share it.

## What is left

`--force` takes the lock, or overrules the refusal after a loss, on the operator's word. And an older cluster cannot tell if another's backup has already put some of its own old batches elsewhere,
whether under an earlier release or after they had expired. If those are then lost, its own old backup is restored, and the lost disk is put back last, counts have them twice. Putting lost disks back first avoids it.
