# A node that reaches control but not its peers is never replaced

State: open

**Found by** a review of the guarantees.

**How it showed.** Searches and writes go around it, and `status` names it. Its shards stay on two working replicas until an operator stops or drains
it.

**Cause.** Control drops only a node that it misses itself, since [a cut can make healthy peers miss each other](silent-members.md).

**What a fix needs.** Control must move a replica that both of its fellows have missed for long, without doing so throughout a cut between zones. It
has not been tried.

**Test.** `TestANodeThatNoPeerReachesIsReplaced` in `internal/cluster/placement`.
