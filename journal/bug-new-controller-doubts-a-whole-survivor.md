# After a change of controller, `accept-loss` doubts a survivor that holds everything

State: open

**Found by** an independent tester of [the fix for a pair on an old map](bug-pair-on-a-recovered-map.md), which brought it in.

**How it showed.** A shard of two lost one member, and control then restarted. `accept-loss` said that other lines were lost, and answers were partial until `acknowledge`, though all lines were there. Before that fix they stayed complete.

**Cause.** Only the present controller remembers whom it has heard.

**Why the fix stays.** A controller whose disks went back sees the same: a pair, and one of it absent. There the absent one had gone on and saved more, and trusting the survivor deleted saved lines.

**Left to try.** After a plain election the other control members have run throughout, and could pass on whom they had heard. It was not built.

**Test.** `TestOneOfAPairIsKnownToHoldEverythingAfterControlRestarts` in `internal/server/node`.
