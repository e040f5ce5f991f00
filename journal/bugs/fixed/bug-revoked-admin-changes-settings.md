# A revoked admin token changes the settings as a short cut heals

State: fixed

**Found by** an independent test of [the leases](../../cluster/leases.md).

**How it showed.** A gateway was cut off while the token was revoked. Its `apply` there waited for control, and was carried out when the cut ended.

**Cause.** Commands for control need no lease. This one went ahead between the new map's arrival and its taking effect.

**Fix.** Once it has its ticket, a command waits for every map that came before that.

**Cost.** None.

**Test.** `TestNoChangeIsSentAheadOfAMapThatShutsItsCallerOut` in `cluster/agent`.
