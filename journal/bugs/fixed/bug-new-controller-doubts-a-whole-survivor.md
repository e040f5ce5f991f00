# After a change of controller, `accept-loss` doubts a survivor that holds everything

State: fixed

**Found by** an independent tester of [the fix for a pair on an old map](bug-pair-on-a-recovered-map.md), which brought it in.

**How it showed.** A shard of two lost one member, and control then restarted. `accept-loss` said that other lines were lost, and answers were partial until `acknowledge`, though all lines were there. Before that fix they stayed complete.

**Cause.** Only the present controller remembered whom it had heard. A controller whose disks went back sees the same: a pair, and one of it absent. There the absent one had gone on and saved more, and trusting the survivor deleted saved lines.

**Fix.** The other control members [keep that for the next controller](../../cluster/legacy.md).

**If most of control has restarted, no fix is possible.** Nothing is then left of control but its disks, and those are the same in both histories. So are the survivor and every other node that is up.

**Tests.** `TestOneOfAPairIsKnownToHoldEverythingAfterAnElection` in `internal/server/node`. `TestOneOfAPairIsDoubtedAfterAllOfControlRestarts` shows that every line is kept.
