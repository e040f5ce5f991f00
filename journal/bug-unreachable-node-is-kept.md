# A node that reaches control but not its peers is never replaced

State: fixed

**Found by** a review of the guarantees.

**How it showed.** Searches and writes go around it, and `status` names it. Its shards stay on two working replicas until an operator stops or drains
it.

**Cause.** Control drops only a node that it misses itself, since [a cut can make healthy peers miss each other](silent-members.md).

**Fix.** A node that both fellows have missed for `--replace-after`, and that no fellow in any shard hears, is dropped if another node can take its place.
Nothing is dropped while over 2 nodes and a fifth of all are missed so, as in a cut around a zone. The node is then the last choice for a replica, until it restarts, or for a day.

**What failed.** The first attempt copied first and then swapped, as for a slow disk. It passed the planner's tests, and hung on real processes: a learner pulls from every member.

**Cost.** A node that is mended without a restart stays empty for up to a day. Each new controller may try it once more.

**Test.** The tests in `internal/cluster/placement/reach_test.go`, and `TestANodeWhosePortIsClosedIsReplaced` in `internal/cluster/control`.
