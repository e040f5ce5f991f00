# A change of a setting that was never confirmed undoes a later, confirmed one

State: fixed

**Found by** the model of [the settings](../../cluster/settings.md).

**How it showed.** One node saved a change, and went away. Control lost its state, and a second change was confirmed by a clock that was behind. When the node returned, the first change won everywhere.

**Cause.** Nothing but their dates ordered the two.

**Fix.** A controller's first change after an election or a recovery claims an era in the map. Once most nodes have saved the claim and know of no higher one,
it states the change again in that era, and only that is confirmed. Every era in use was first claimed on a majority, so the new one is above them all.

**Wrong guesses.** The case was listed as undecidable, since the unconfirmed change may really have come last. But it may be undone in that history too, as its operator was told, so one rule is right in both.
Ballots had been rejected for refusing changes while most nodes are down. Here such a change is still in force at once, and only its confirmation waits.

**Cost.** The first change after an election takes one more round of heartbeats. The map has one more field, from cluster version 5.
An unconfirmed change by a control that has gone back can now lose to a confirmed one that it missed, even with right clocks. The command says to repeat it.

**Test.** `TestAConfirmedChangeOutranksAnUnconfirmedOneWithALaterDate` and `TestWithClaimedErasAConfirmedSettingGivesWayOnlyToALaterChange` in `internal/cluster/control`.
The second failed after 1,589 histories without the fix, and passed 10,000 with it.
