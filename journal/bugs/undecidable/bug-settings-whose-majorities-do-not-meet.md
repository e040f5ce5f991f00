# Only clocks order two confirmed changes of a setting that no disk has both seen

State: undecidable

**Found by** a review of [the settings](../../cluster/settings.md).

**How it shows.** A change is confirmed. Control loses its state, and each node that saved the change is away, has lost its disk, or is not in the stale map. A second change is confirmed, and then one of those nodes returns.
The change with the later date wins, which is the first if a clock was wrong by more than the time between them.

**Why no rule is right.** Three nodes start from one snapshot in both histories.

| history | must win |
| --- | --- |
| A and B save X, dated 12:00. B and control go back, and A is away. B and C save Y, dated 11:00. B and control go back again | Y |
| B and C save Y, dated 11:00. B and control go back, and C is away. A and B save X, dated 12:00. B and control go back again | X |

Every disk ends the same in both. Confirming only once every node has answered would decide it, but one dead node would then leave every revocation after a restart of control unconfirmed.

**What is fixed.** With right clocks at both changes, the first could still win, if a clock had once been set back and so opened an era that was then forgotten.
[Claimed eras](../fixed/bug-unconfirmed-setting-wins.md) follow the clock, so only a claim that was dated ahead of the second change can now do that.

**Test.** `TestRightClocksOrderTwoChangesWhoseMajoritiesShareNoDisk` in `internal/cluster/control`.
