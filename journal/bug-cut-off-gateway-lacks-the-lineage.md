# A backup through a gateway that missed a restore lets a deleted secret come back

State: open

**Found by** a review of what [another fix](bug-upgraded-gateway-lacks-the-lineage.md) did not cover.

**How it shows.** A cluster is rebuilt from a backup while one of its gateways is stopped. That gateway starts while control is down, and a backup is taken through it. A third cluster is rebuilt from that backup.
There a secret expires and is deleted, and the first backup is restored. All 100 of its lines come back, with no notice. If the gateway runs throughout, the restore leaves them out.

**Cause.** A backup takes the lineage from its gateway's map, and only control sends that. So the backup has the restored lines, and does not say which cluster they came from.

**What was weighed.** Nothing was built, for lack of time to test a change to the protocol.

- A gateway that cannot reach control could refuse. That would refuse every backup while control is down, which is when one is most wanted.
- Nodes could tell the date of their lineage, and a gateway that is behind could refuse. But a node keeps the later of two lineages, so one that control has lost might stop all backups.
- The gateway could take a later lineage from the nodes as a backup begins. That refuses nothing, and is the one to try.

Running the delete again after the restore removes the lines.

**Test.** `TestABackupThroughAGatewayThatMissedARestoreKeepsASecretOut` in `internal/cluster/backup`, on real processes.
