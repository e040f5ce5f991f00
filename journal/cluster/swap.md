# A planned move with no pair in it

**Decision.** A member that works is replaced in one epoch: A B C becomes A B D, with C leaving. The run of D that control names in the map proves itself from
any two proven old members. A member that has failed is still replaced by a shrink and an addition.

## The problem

A planned move was a shrink, a commit and an addition. For a fraction of a second the shard needed both A and B, and then D's proof did.
A pause that began in that moment made the shard missing for as long as it lasted, and a cut for as long as that did. Draining or balancing 600 nodes has hundreds of such moments.
The simulation knew: its fair weather excused any fault that met a move. It no longer does.

## Options

| option | outcome |
| --- | --- |
| undo the shrink quickly | only reasoned about. Control needs seconds to notice a pause, and after the commit there is nothing to undo |
| let D prove itself from one of the pair | only reasoned about. It is the model's counterexample for a pair that shrinks: that one is emptied, and forms the old pair again with the paused one |
| four members, with three to write and two to read | only reasoned about. Gateways, confirmations and barriers would all need a second size of quorum |
| a swap, with D's usual proof from all three | planted in the simulation, and found: D waits for the paused member, so B has no partner |
| a swap, with D's proof from any two | kept |

Two of the old three hold every saved batch between them, and once they have stored the new epoch the third saves nothing alone. The usual proof needs everybody only because
the replica may have confirmed a batch and lost it. A learner that has not restarted since it reported has confirmed nothing.

A swap cannot be undone, since D may have confirmed batches. So it commits once any two members have each pulled from a proven fellow, and a third that has died is then dropped as usual.

## The model

| changes | faults | also | states, with no wrong answer |
| --- | --- | --- | --- |
| swap | 1 | | 1.0M |
| swap | 2 | | 47.2M |
| swap, commit | 1 | | 15.6M |
| swap | 1 | one disk stores nothing | 1.1M |
| swap | 1 | ghosts | 1.9M |
| swap | 1 | delays | 30.5M |

A swap and its commit with two faults, and swaps among other changes, were not explored. The simulation has both.

| rule | without it |
| --- | --- |
| only the named run enters by two peers | D confirms x, returns with an old disk, and proves itself from A and C. B confirms. A and D pass a barrier |
| an entrant pulls from two | D pulls from B alone, and A and C save x in the old epoch |
| those two are proven | B and C save x, B is emptied, and D pulls from A and B |

## What the simulation found

The first version was safe, and still let one pause through, in 1 of 54 histories that aim a pause at a move. D was fetching from the member that paused, and
its other pulls waited for their turn to copy. Then control committed with A and B, which gave D the usual proof. Now an entrant copies from all at once,
control waits for its proof, and a barrier that it refuses asks again in 10 ms.

Swaps also ended a round sooner, so the next moves were chosen while the last shards could not move yet. Growing from 30 to 45 nodes left each with 4 peers, against a limit of 3.5
in the test. A move now counts as under way until its release.
