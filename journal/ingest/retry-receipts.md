# A receipt records what a request's first try decided

The settings decide which of a request's lines go in which batches. A retry that meets other settings makes other batches, and is stored twice.
Until 0.3.3 a gateway [searched for the first try](../replaced/first-tries.md): it ran each earlier list of rules again, and asked the replicas for the batches that each would have made.

That search had grown to eleven mechanisms and 4,100 lines, and seven of its bugs were open. One [lost acknowledged lines](../bugs/fixed/bug-first-batch-hides-other-sender.md).
They had one cause. Nothing recorded the first try's decision, so a retry rebuilt it from batches that deletes, removals, expiry and upgrades can erase. Each fix added a guess.

## Decision

The gateway saves the decision before any line, as a [receipt](../../docs/formats/receipt.md): a one-line batch in a hidden dataset, named by the sender's own words. A retry that may come from before a change reads it back.
The argument is in the comment of package `intake`. Its invariant is that all the lines ever written for a chunk are written by one plan.
A receipt only chooses IDs, and each try writes all its lines. So whatever goes wrong with a receipt can repeat lines, and cannot lose any.

The lines' IDs are those of 0.3.3. `TestNamesAreThoseOfThePreviousRelease` holds 120 cases that the earlier release wrote.

## Options

| option | result |
| --- | --- |
| One ID whatever the settings, and the first copy wins | Unsound, since a request becomes several batches and a shard has no leader. 86 of 300 random histories repeated lines |
| One atomic batch for a request | An unacknowledged copy on the third replica may be the earliest or the latest, so either order can replace acknowledged lines |
| Keep the old search for one more release | It would spare requests from before the upgrade, but keeps two mechanisms and the loss |
| Write the receipt and the lines at once | It saves the wait, but lines could then be stored with no receipt, which is the old problem |
| No receipt while there are no rules, and a retry looks for the plain batches | It would cost most clusters nothing. But a first try on [one node that is then dropped](../bugs/fixed/bug-first-try-on-a-dropped-node.md) would repeat again, and that bug needs no rules at its first try. Any request can be altered by the next rule |
| Believe any one replica's receipt | The model broke it: a dropped node brings back a receipt that a later one has replaced. A yes now takes two proven members, and the latest copy counts |
| Name a receipt with the rules' secret | A cluster has no secret until its first change, and a restore can replace it, so a retry would have to ask under several names. No search shows a receipt's ID |

## What the prototype got wrong

A prototype of receipts came first, to try the design in the simulation.

| it | which meant | now |
| --- | --- | --- |
| stored each fate as a dataset's number, in up to five bytes | A chunk can have 349,526 lines, so a receipt could pass a line's 1 MiB | A table of fates, and one or two bytes a line. None if all lines have one fate |
| stored the tenant and the stream's name | Text that a rule masks reached the disks | One bit for the tenant, and only hashed streams |
| left built-in roles out of the identity | A token with the roles `ingest` and `sender` shared a receipt with one that had only `sender`, though they write to different datasets. The second request would have been lost | `ingest` always leads to `default`, and is named so |
| renamed refusals by the sender's own words | A gateway of 0.3.3 that stops hands its refusals to an upgraded one, which would not have found them | The earlier names serve until cluster version 6, and are looked for an hour longer |
| ignored replicas that were not yet proven | Their no could not help to close a shard, and their yes was unseen | Every answer counts, and two must be proven |
| counted lines of a removed dataset as dropped, even with no key | An equal request with no key need not be a retry | They are stored anew, as a piece for each removed dataset, so a second removal does not repeat the first one's lines |
| treated a receipt as lines | It took one of the five datasets in a gateway's marks, waited for the marks' sync, and counted in the metrics | It does none of those. Two disks that go back can lose a receipt unseen, which only repeats a retry |
| gave syslog receipts | Only the same gateway ever tries those lines again | The plan stays in memory, as it does with a refused request that has no key |

The simulation then found [a loss that 0.3.3 has too](../bugs/fixed/bug-made-up-lines-stay-deleted.md), in lines with no key that a resend had made up.

## Cost

Three nodes, three shards and one gateway shared 11 cores of a crowded machine. Each figure is the range of three runs of 12 s, in turn with 0.3.3, whose figures are in brackets. All requests had keys.

| requests | median acknowledgement, ms | gateway's CPU, s | nodes' CPU, s |
| --- | --- | --- | --- |
| 200 a second, of 300 lines | 3.8 to 4.5 (2.8 to 3.3) | 4.3 to 4.8 (3.5 to 4.0) | 11.0 to 12.3 (7.1 to 8.4) |
| 30 a second, of 3,000 lines | 8.8 to 12.4 (7.5 to 9.8) | 2.0 to 2.2 (1.9 to 2.0) | 5.7 to 6.3 (5.1 to 6.4) |

So small requests **miss** the goal of 5% more CPU by far, at about 40%. The prototype's two short runs had suggested no difference, which was wrong.
A profile puts two thirds of the nodes' extra time in system calls: a receipt is one more write and sync on three nodes, and at this rate few writes share a sync. The cost is fixed for each request, so it fades as requests grow.

A second measurement looked for waste, and found none. The gateway took 4.7 s (4.1) and the nodes 10.7 s (6.7). A node's extra time is the write, the sync and the reply, and the gateway's is sending to three nodes.
With a retention of 10 s, 214,000 receipts took about 150 bytes each on a node's disk, its memory stayed level at 320 MB (280), and it had 20 files (12).

Left to try, in order of promise:

- Let a gateway's concurrent receipts for one shard share a write. That helps only where a gateway sends a shard many requests within one sync.
- Send a receipt to two replicas, and let the third sync it with its next batch.
- Give a receipt the home of the plain plan's first batch. A replica could then take both in one write, in order, whenever the chunk is one batch.

The chunks of a large request each wait for their own receipt. They hold at least 256 KiB each, so that was left.

## What is left

- **One race.** A first try's receipt reaches only one node, so it writes no lines. That node is dropped or loses its disk around a change, and two retries follow. If one retry sees the stray receipt and the other does not, each writes by its own plan. That takes retries that overlap, or a diverted receipt, or a gateway whose map or survey is behind. Lines repeat, and none is lost. Closing it needs consensus on each receipt.
- **Requests from before cluster version 6** have no receipts. They are [looked for by their batches](../bugs/fixed/bug-retry-from-before-receipts-repeats.md), which [can fail](../bugs/undecidable/bug-first-try-under-forgotten-rules.md). Each upgrade counts as a change, so a retry across one follows its receipt.
- **Beside a missing shard,** a backlog can get 503 after any change, where only a change that altered it used to do that. New lines are [spared](../bugs/fixed/bug-any-change-beside-missing-shard-stops-ingest.md), unless the change alters them.
- **A dataset that is removed and added again** takes a retry's lines again, unless they have been [stored anew](../bugs/fixed/bug-readded-dataset-repeats-precise-lines.md). Counting them as dropped would make a rerun of an import store nothing in the dataset that was emptied for it.

## Details that the manual leaves out

- If a retry's dataset was removed and has been added again, its lines go there, unless an earlier retry has placed them elsewhere.
- Lines that a rule dropped in the first try meet the present rules as a second request. That is why they sort apart from the first try's other lines among equal timestamps.

## Rare cases that the manual leaves out

| case | outcome |
|---|---|
| Times lie from 1 ms before a whole second to 10 ms after it, or a log has a line in nearly every millisecond | They do not count as precise |
| A retry stores lines that a rule first dropped | Among equal timestamps, they sort apart from the first try's lines |
