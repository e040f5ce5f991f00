# A proof beside a disk that stores nothing

**Decision.** A proven replica whose disk fails or hangs answers pulls from memory, and says so. A proof may rest on one such peer if another has stored.
A dead member is dropped beside a full one, if a node can take the copy.

## The problem

The fault tool filled one disk to the last byte and restarted a second node. The restarted one must have its incarnation stored by every member, and the full one had
spent its ballast: whatever fills a disk takes each piece as it is freed. Control could not drop the full member either, which needs two that are proven.
So five shards with two good disks each took no writes, for the 93 s until the tool gave up (seed 944847186 of `lasting/one-of-two-full-disks`). With the change they took writes at the first look, 3 s after the fault.

## Options

| option | outcome |
| --- | --- |
| more ballast | only reasoned about. It loses to any writer that goes on filling, and does nothing for a disk that fails or hangs |
| a file for the record that is overwritten in place | only reasoned about. It is a second format that must stay in step with the log, and needs room on a file system that copies on write |
| leave the full member out of the proof | wrong: it may be the only other holder of a batch that the restarted one lost |
| answer from memory | kept |

The peer stores an incarnation so that its later confirmations name it. It confirms nothing until its disk works, and then stores everything first. If it restarts
before that it is unproven, and its own proof brings the number back from the other two.

In the model, such a node may forget all epochs and incarnations at any restart, and that does not count as a hurt disk. With one of them there is no wrong answer in
4 faults (4.5M states), or in any two changes and 2 faults (4.4M). With two there is one, in 18 steps: both forget A's number, A is emptied and takes a lower one, and its old confirmation
pairs with a new one. So the second such peer does not count. An answer from memory also never makes a replica caught up, so no commit or addition rests on it.

## One full member and one dead

This was [left alone](slow-and-full-disks.md#full-disks), for fear that searches would stop if the full one could not store the epoch. A barrier compares the epochs in
memory, so they do not. If the full one can store it, the shrink commits and a copy follows. If not, the shard stays as it was until that disk has room or the dead one returns.

## Rollbacks found on the way

With the simulation's new histories, one seed in 2,000 gave a wrong answer after two disks were rolled back. One replica was shown to be old, and repaired itself from the other. A gateway's
evidence reached that one 3 ms later, and 1 ms before it would have been proven. Only a proven replica passed such evidence on to its peers. Now one does that a lost peer has pulled from.

Two in the next 3,000 failed too. In the one that replayed, the evidence reached one replica just after the other had been proven. The first kept the second's old mark, but a mark of the second's
new run replaced it before it was shown. A lost replica now shows its peers the whole set of marks that told against it, for as long as it is lost.

With only rollbacks, 3 of 2,500 histories then failed. In two, the third replica had evidence against both, and handed on only what its newer marks had not overtaken. Its listings for a proof
now carry the overtaken marks too, and a lost replica shows them to its peers. That mended one of the two.

**Left open then,** and [mended since](late-evidence.md), which also corrects the second row. With only rollbacks, 3 of 3,000 histories failed, which is about 1 in 8,000 of the usual mix. Both kinds are among the documented limits, but the simulation does not excuse them.

| kind | seeds |
| --- | --- |
| one replica repairs itself from the other, and answers a search in the milliseconds before the other's charge reaches it | 1 |
| a process is put back with its memory, and at once fetches the only batch that the asking gateway knew it to have. That gateway never saw the lost batches, but counts as a witness | 2 |
