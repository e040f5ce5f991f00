# A revoked token works again after control loses its data

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Emptied control first heard a gateway that had missed the revocation, changed the map, and restarted. The token then searched
through every gateway.

**Cause.** Control asked for a member's map only if it had a later version or epoch. Its next change then replaced the member's list of revocations
with its own.

**Fix.** A heartbeat shows how far a member's revocations reach, and no change of the map removes one. See
[what a recovered control may do](../../cluster/recovered-settings.md).

**Cost.** About 25 bytes a heartbeat, shared with the other settings.

**Test.** `TestEachCommonPartShowsInTheSum`, `TestASettingNeverGoesBack` in `internal/model/shardmap`.
