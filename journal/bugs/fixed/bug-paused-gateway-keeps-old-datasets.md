# A gateway that was paused goes by old datasets and roles

State: fixed

**Found by** an independent test of datasets and rules.

**How it showed.** A gateway was paused for 3 s while `apply` moved an alias to a new dataset. On waking, it counted completely without that dataset's lines, and stored the alias's lines in the old one. By the code, a gateway that knew of no dataset put a tenant's lines in `default`.

**Cause.** Control stopped waiting for a silent gateway, which had no way to know that.

**Fix.** [A lease](../../cluster/leases.md) vouches for the settings before any read or write is decided.

**Cost.** See that decision.

**Test.** `TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange` in `cluster/agent`, `TestAChangeIsNotConfirmedWhileALeaseOnTheOldMapMayRun` and `TestAControllerThatWasPausedGivesNoLease` in `cluster/control`, and `TestAGatewayThatMissedTheFirstDatasetPutsNoneOfItsLinesInDefault` in `server/gateway`.
