# After control loses its data, a node that stays away can lose its ID

State: open

**Found by** a review of the guarantees.

**How it showed.** Control recovers from nodes whose maps are older than some node, and hears no newer one for 30 s. A new node then gets that node's
ID, and the owner exits when it returns. Its directory is kept.

**Cause.** Waiting for every node would hold up each replacement until an operator came. See [what is left](recovered-settings.md#what-is-left).

**What a fix needs.** The returning node needs a new ID, and its replicas a way to be pulled under it. It has not been tried.

**Test.** `TestANodeThatRecoveredControlNeverHeardOfCanReturn` in `internal/cluster/control`.
