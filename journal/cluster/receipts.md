# Telling a restart from an old disk

**Decision.** After each sync a proven replica writes a 24-byte receipt to a file on a tmpfs. A next run whose disk meets the receipt may prove itself from one peer.

## The problem

A proof pulled from every member, since the disk might be an old copy. So a node that restarted [beside a dead peer](../bugs/fixed/bug-restart-beside-dead-peer.md) left its shards missing,
though it had every line, until an operator accepted a loss that was none. Among 600 nodes that pair of events is ordinary: an outage kills a machine, and its load makes a neighbour run out of memory.

## The options

Something besides the disk must say that the disk has not gone back. Only the last was built.

| sign | verdict |
| --- | --- |
| the record says that the last stop was graceful | unsound: a copy taken during an earlier stop says so too |
| the kernel's boot ID is the same | unsound: a directory can be put back without a reboot |
| a stopping replica tells one peer where its log ended | seems sound, but covers no crash, and needs a new message and a second kind of proof |
| a receipt in memory, after which the replica goes on as if it had been paused | **unsound**, in 8 steps of the model. The disk moves to another machine and saves a batch. A copy from before the move then starts beside the receipt that was left behind |
| **a receipt, and a proof from one peer** | The run on the other machine had no receipt, so it told every peer of itself, and any one can tell |

The model adds four rules to that, each with a counterexample:

| without the rule | steps to a wrong answer |
| --- | --- |
| the receipt is renewed before each confirmation | 5 |
| only a proven replica leaves one | 6 |
| the one peer is proven or intact | 11 |
| the one peer's disk stores the new incarnation | 16 |

With them it finds nothing in three faults (7.0 million states), three beside a full disk (7.6 million), two during a shrink (6.8 million), or one during a whole move or a swap.

## Details that matter

- **The usual proof gets a second first.** It also gathers the third member's marks, which catch two disks that went back together. So a restart among live peers is as it was.
- **A proof from one peer excuses no old mark,** since it would not have made a rollback good.
- **The record has a count of its saves.** The log's end alone misses a disk that has lost only a peer's incarnation. A hash of the record would fail whenever a process died between a sync and its receipt.
- **The file is named after the node, and locked.** Named after the directory, two copies of a disk on one machine would each have a receipt.
- **It is written with `pwrite`,** once for each fsync. A mapping would save that call, and would die of a signal if the tmpfs were full.

## What the tests miss

The simulation keeps receipts across kills and takes this path. But with the comparison of disk and receipt planted out, 1,500 seeds found nothing: that needs an old disk, a dead peer and a lagging third at once.
The tests in `replica/receipt_test.go` and `proof_test.go` each fail when their part of the comparison is removed.

## What is left

[A reboot](../bugs/undecidable/bug-reboot-beside-dead-peer.md) leaves no receipt, nor does a new container with its own `/dev/shm`. A machine that is cloned with its memory has two, and is then in the same case as [any such clone](../bugs/undecidable/bug-answer-before-evidence.md).
