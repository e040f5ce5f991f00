# `apply` changes the rules during an upgrade, until the controller is upgraded

State: fixed

**Found by** a rolling upgrade from 0.3.3 that began with a gateway.

**How it shows.** `apply` accepts new rules. A retry that crosses them at the upgraded gateway is stored twice, since that gateway no longer searches for first tries, and has no receipts yet.

**Cause.** Only control refused such changes, and the controller was still of the earlier release.

**Fix.** An upgraded gateway makes the same check before it passes `apply` on. A change that goes through an earlier gateway to an earlier controller meets no code of this release, so the manual warns of that.

**Test.** `TestAGatewayRefusesNewRulesDuringAnUpgradeWhateverItsController` in `cluster/agent`.
