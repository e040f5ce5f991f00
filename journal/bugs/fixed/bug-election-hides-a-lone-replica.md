# An election while most nodes are down hides a lone replica's lines

State: fixed

**Found by** an independent tester of [the fix for a gateway that missed a delete](bug-cut-off-gateway-shows-deleted-lines.md), which brought it in.

**How it showed.** Two of three nodes were down, and partial answers had the third's lines. After the controller restarted they had none, until a node returned.

**Cause.** Control lets such lines show only if it cannot have forgotten a delete. Its only sign of that was having heard most of the nodes, and each controller started without it.

**Fix.** A control member that has followed a controller which was sure of its map is a *witness*, for as long as its etcd runs. It remembers how many deletes it has known of.
A new controller is sure too once a majority are witnesses in its term, and none knows of more deletes than its map lists. Every delete was stored by a majority, and so by one of them. That majority also [hears of its commit](../../cluster/legacy.md) before it is given out.
That holds in every cluster version, and for a map that a new controller has loaded. Otherwise two followers that were cut off at once could let an old disk overwrite a delete that they had stored.

The same mistake the other way: control counted as sure for the 3 s in which it gathers members' maps, though gateways could not yet have a delete that was offered. It no longer does.

**What was weighed.** A time limit, or dropping the rule, shows deleted lines after control's disks go back: `TestAControlOnOldDisksLetsNoDeletedLineShow` failed 5 times of 5 without the rule.
A note in etcd would go back with the disks.

**What is left.** If most control members restart together, the lines stay hidden until most nodes are heard. That looks just like old disks.

**A test that failed by chance.** With two of control's disks put back and the third member running, the two exit in about 1 run of 6, when their etcd finds that the logs differ. They are built to start afresh then, but the test started nobody again.
It was first changed to put back all three, which a tester judged weaker, since no witness was left. Both scenes are now kept, and the first restarts a member as a supervisor does.

**Cost.** Three more fields in a control member's answer to a probe, and one more reading of the map each second. The lines are hidden for a few seconds after an election. Members of earlier builds are no witnesses.

**Test.** `TestALoneReplicasLinesStillShowAfterAnElection`, `TestOneWitnessLetsNoDeletedLineShow` and `TestAControlOnOldDisksLetsNoDeletedLineShow` in `internal/server/node`.
`TestOnlyAMajorityThatKnowsOfNoOtherDeleteVouches`, `TestOneMoreEntryFollowsAnEpochBeforeItIsGivenOut` and `TestControlIsUnsureWhileItGathersMaps` in `internal/cluster/control`.
