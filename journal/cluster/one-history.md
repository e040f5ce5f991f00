# One archive and one history

**Decision.** A commit names its parent's nonce, and a boundary names the commits that it rests on. A replica drops a batch, commits or removes only after it has found those in the store again.
Cold lines are given up only by `accept-loss`.

## The problem

Stores are emptied, unmounted, copied and put back. Copies share an archive's ID, and then get different commits under the same numbers. Seven bugs came from trusting an ID and a number.

## What a boundary names

Replicas join each other's boundaries, and cannot read the store while they do.

| option | outcome |
| --- | --- |
| the nonce of the highest version | Joining two forks forgets the lower one, whose lines then vanish from complete answers |
| the last few commits | A node that wakes with an old fork is lower than all of them |
| every commit, until a replica has checked it | Peers hand checked ones back for ever |
| **each node's latest** | A node checks its earlier one before it replaces it, so nothing is forgotten. It is about 50 bytes in each listing |

Only the last was built.

## Going on without the old commits

An *era* in the boundary outranks all earlier ones, and waives their times. A replica begins one if those times have expired, or if the unacknowledged doubt of an `accept-loss` names the present one.
The revision of the archive's setting could order archives too. But it rises with every `apply`, so it could not tell a move to an old copy from a fork.

Giving up removes no object of another archive. If that comes back, a second `accept-loss` returns to it, and its cold lines are found again.

## A store that goes back

If the boundary's commits are left, the replica reads the catalog anew and uploads again. That alone would be unsafe where the store loses a rewrite's commit but not its removal:
the next commit would make the only copy garbage. So a replica stops where a cold segment is missing beside one of a later edition.

A store that goes back between a replica's check and its commit gets a commit that follows nothing. Every reader then refuses it, and `status` says what to remove.
