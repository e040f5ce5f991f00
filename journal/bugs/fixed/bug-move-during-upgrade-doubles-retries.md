# An alias that moves during an upgrade from 0.3.0 has retries stored twice

State: fixed

**Found by** an independent check of clients' records, in a rolling upgrade.

**How it showed.** 17 keyed requests were each in two datasets.

**Cause.** By the code, a gateway of 0.3.0 never [looks for a first try](../../replaced/first-tries.md) in another dataset, and later ones cannot do that for it.

**Fix.** Before cluster version 4, control refuses to give an alias another dataset, or a role that writes to only one. Taking either away is still allowed.

**Cost.** Such a change waits for the upgrade. A controller that still runs 0.3.0 allows it, as that release does. So does any controller for a first dataset, which can move a tenant.

**Test.** `TestMovesAwaitTheEndOfAnUpgrade` in `cluster/control`.
