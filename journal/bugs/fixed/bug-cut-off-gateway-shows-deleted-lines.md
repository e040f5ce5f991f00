# A gateway and a replica that both missed a delete show its lines

State: fixed

**Found by** a review of what the manual said that a delete leaves.

**How it showed.** A gateway and a node are down during a delete, and start while everything else is down. A search there returns the deleted lines.
It is marked partial, with their shard missing. A cut that leaves the two together does the same.

**Cause.** A replica that reaches no peer answers, as a last resort. Neither member can have heard of the delete.

**Fix.** A gateway uses such lines only if control has answered a heartbeat that it sent within the last 2 s. A delete returns only once each gateway has the map, or has been silent for 2.5 s.
That wait now also covers a gateway whose connection has broken, and the first moments of a new controller. So a gateway that shows a lone replica's lines knows of every delete, and the replica refuses it if it lacks one.

**What was missed.** An independent tester of that fix emptied control, which then recovered its map from the two members that had missed the delete. So a reply now says if control may have forgotten: it has no map, has not yet heard most nodes or [enough witnesses](bug-election-hides-a-lone-replica.md), is behind a member, or awaits one after a recovery.
Looking only for unheard nodes in the gateway's map left the first 2 s of the recovery open.

**What was weighed.** No cheaper rule is right. The two members see the same whether the rest of the cluster is dead, or is beyond a cut and deleting.
A delete could wait for every gateway that has ever run, but a new one can start beside the node, and take its map from there.

**Cost.** Availability. While control *and* two replicas of a shard are out of reach, as when two zones of three are lost, searches no longer have the third replica's lines. The shard was already named as missing.
A delete takes up to 2.5 s longer just after a gateway has stopped, or after an election.

**Test.** `TestMembersThatMissedADeleteShowNoDeletedLine`, `TestAControlThatRecoversFromThoseMembersLetsNoDeletedLineShow` and `TestAGatewayThatReachesControlStillShowsALoneReplicasLines` in `internal/server/node`.
`TestADeleteOutwaitsAGatewayThatMayThinkItselfInformed` in `internal/cluster/control`.
