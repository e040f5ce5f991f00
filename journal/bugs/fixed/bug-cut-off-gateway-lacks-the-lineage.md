# A backup through a gateway that missed a restore lets a deleted secret come back

State: fixed

**Found by** a review of what [another fix](bug-upgraded-gateway-lacks-the-lineage.md) did not cover.

**How it shows.** A cluster is rebuilt from a backup while one of its gateways is stopped. That gateway starts while control is down, and a backup is taken through it. A third cluster is rebuilt from that backup.
There a secret expires and is deleted, and the first backup is restored. All 100 of its lines come back, with no notice. If the gateway runs throughout, the restore leaves them out.

**Cause.** A backup took the lineage from its gateway's map. A gateway that is cut off from control does fetch newer maps from the nodes, but it serves before the first has come.
So the backup had the restored lines, and did not say which cluster they came from.

**Fix.** As a backup or a restore begins, the gateway asks the nodes for their maps, and uses the latest lineage. It asks up to nine, at random. Every release answers that request, so the protocol is as it was.

**What was guessed wrong.** That only control sends the lineage, and that a fix needed a new field.
A first version refused if no node answered. That broke `TestBackupSaysWhatItWaitsFor`: a backup must wait for nodes that are down.

**Not covered.** Every node that answers may lack the lineage too, as one does that missed the same restore, or whose release keeps none.
If none answers as the backup begins, the gateway goes by its own map.

**Cost.** Up to nine whole maps are sent for each backup or restore. A node that hangs delays the start by 2 s, or by 5 s if all do.

**Test.** `TestABackupThroughAGatewayThatMissedARestoreKeepsASecretOut` in `internal/cluster/backup`, on real processes.

**Since then** [a delete keeps its query](../../cluster/delete-rules.md), which has replaced this fix. `TestDeletesLossesExpiryAndRestoresInAnyOrder` in `internal/cluster/backup` has replaced the tests of the lineage.
