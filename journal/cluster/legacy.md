# A controller leaves what it knows in the other members' memory

Two things that a controller knows are true only while control's history has not gone back: the reports behind a [deferred commit](deferred-commit.md), and which nodes know of no later epoch.
An old disk would repeat either, so neither may be stored. An election therefore lost them, which [stranded shards](../bugs/fixed/bug-reboot-with-the-controller-strands.md) and [raised needless doubts](../bugs/fixed/bug-new-controller-doubts-a-whole-survivor.md).

## Decision

The members probe each other every second, and the controller's answer carries both. Each member keeps that *legacy* for as long as its etcd runs.
A new controller takes it up if a majority hold the same controller's, and each of those has a map that the new one has loaded or issued.

One of that majority stored every later map. But it could have stored one without hearing it committed, and lost it to a leader that an old disk helped to elect.
So before a controller gives out a new epoch or delete, it commits one more entry, whose append tells a majority of the first commit.
Only a cluster of version 5 has legacies, since every member that may lead must do that.

## Options

| option | drawback |
| --- | --- |
| Store both in etcd | [One old disk and one absent member](deferred-commit.md#options) would act on them after they had ceased to be true |
| Commit at once where a member shares the controller's machine | On three machines that gives up the deferral for two deaths in three |

## Costs

One more commit in etcd for each map with a new epoch, and one more reading of the map each second. The legacy is up to a second old, and is taken up about 2 s after an election.

## Wrong guesses

A controller whose own member held no legacy at first left its own at once. But one that is restarted quickly can be elected again, and it then overwrote the others' copies.
That was blamed when a test on real processes failed in 1 run of 8, but it still failed in 1 of 24. The controller also read its term too early: etcd gives that of the last entry applied, which can still be the old one.
