# After a change of controller, `accept-loss` doubts a survivor that holds everything

State: open

**Found by** an independent tester of [the fix for a pair on an old map](bug-pair-on-a-recovered-map.md), which brought it in.

**How it showed.** A shard of two lost one member, and control then restarted. `accept-loss` said that other lines were lost, and answers were partial until `acknowledge`, though all lines were there. Before that fix they stayed complete.

**Cause.** Only the present controller remembers whom it has heard.

**Why the fix stays.** A controller whose disks went back sees the same: a pair, and one of it absent. There the absent one had gone on and saved more, and trusting the survivor deleted saved lines.

**If most of control has restarted, no fix is possible.** Nothing is then left of control but its disks, and those are the same in both histories. So are the survivor and every other node that is up.

**Left to try.** After a plain election the other members have run throughout, and could pass on whom they had heard, as they [now do for deletes](bug-election-hides-a-lone-replica.md).
That alone is not safe here. A follower can store a map without hearing it committed, and lose it to a leader that an old disk helped to elect. If that map accepted a loss, the survivor would be trusted wrongly, and saved lines deleted.
So such a map would have to be committed twice before anybody is given it, by every build that may lead. That was not built, since all that it saves is one `acknowledge`.

**Tests.** `TestOneOfAPairIsKnownToHoldEverythingAfterAnElection` in `internal/server/node` has what could be fixed. `TestOneOfAPairIsDoubtedAfterAllOfControlRestarts` shows that every line is kept.
