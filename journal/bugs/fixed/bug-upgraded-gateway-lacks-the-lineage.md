# A gateway that is upgraded after a restore takes backups with no lineage

State: fixed

**Found by** an independent tester of the [lineage](bug-predecessors-backup-brings-back-a-secret.md).

**How it showed.** In a rolling upgrade, a restore went through one gateway while another still ran the release before. That one was then upgraded, and a backup through it had no `lineage`.
Restored ahead of an older backup, it let a deleted secret come back.

**Cause.** The old gateway had saved the map without the lineage. Its version and sum were current, so control sent it nothing.

**Fix.** If the map has a lineage, control sends a delta on each new connection, even to a member that has the version. A member takes a later lineage from a map of any version.

**Not covered.** The gateway lacks the lineage until it has reached control once. So does any gateway that was cut off during the restore. That was [another bug](bug-cut-off-gateway-lacks-the-lineage.md).

**Cost.** One delta for each connection, with no nodes or shards in it. The release before ignores it.

**Test.** `TestAnUpgradedGatewayBacksUpTheLineage` in `internal/cluster/backup`.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
