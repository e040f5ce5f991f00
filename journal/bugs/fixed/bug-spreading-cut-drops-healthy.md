# A cut that spreads link by link makes control drop healthy replicas

State: fixed

**Found by** a run on 600 machines.

**How it showed.** 358 of 600 shards were missing, each with two good copies.

**Cause.** The controller was inside the cut, and took its own deafness for the others' failure.

**Fix.** A member is dropped only when both of its fellows miss it too. See [whose word drops a member](../../cluster/silent-members.md).

**What failed or was guessed wrong.** The first version dropped a member on the word of its own old report.

**Cost.** A node that reaches its peers and not control is never replaced.

**Test.** `TestASpreadingCutLeavesEachShardTwoMembersOutsideIt` in `internal/cluster/placement`; `TestAControllerInsideACutDropsNoHealthyMember` in
`internal/testing/sim`.
