# A restart of control beside many dead nodes stops the shards that work

State: fixed

**Found by** an independent test of [the leases](../../cluster/leases.md).

**How it showed.** Three of five nodes were down, and control restarted. Every write got 503, and every read was busy.

**Cause.** A controller gave leases only once it was sure that its disks had not gone back, which takes most nodes. The leases brought this in.

**Fix.** It gives them once it has listened for 2.5 s, unless it has a sign of being behind.

**Cost.** If control's disks have gone back, and every member that is up has missed a confirmed change too, gateways go without that change.

**Test.** `TestAControlThatRestartsBesideManyDeadNodesGivesLeases` in `cluster/control`.
