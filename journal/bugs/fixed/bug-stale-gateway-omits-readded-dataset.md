# A paused gateway answers without a dataset that was added again

State: fixed

**Found by** an independent test of datasets and rules.

**How it showed.** A removed dataset was added again while a gateway was frozen. On waking, its searches were complete without the new lines.

**Cause.** Nodes check that a gateway's list has every dataset, and excuse those that it takes for removed.

**Fix.** [A lease](../../cluster/leases.md) vouches for the settings first. The nodes' check stays, for lines that are saved in a new dataset before it is confirmed.

**Cost.** See that decision.

**Test.** `TestAGatewayNeverVouchesForAMapWithoutAConfirmedChange` in `cluster/agent`.
