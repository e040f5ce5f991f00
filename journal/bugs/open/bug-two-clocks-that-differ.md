# With one node dead and another's clock wrong, a new gateway refuses relative ranges

State: cannot be fixed

**Found by** an independent tester of the core.

**How it showed.** Of three machines, one was dead and one was 5 s ahead. A gateway that started then answered 40 of 40 default searches as busy, and nothing named a clock. Absolute ranges and ingest worked, and so did a gateway that had been running. If the two differ by over a minute, the new gateway [refuses lines too](../fixed/bug-guessed-time-deletes-new-lines.md).

**Cause.** The two clocks that can be read differ, and the gateway will not search a range that may be the wrong one.

**Why no fix is possible.** The gateway's own clock agrees with one of the two. But it often shares that node's machine or its time server, and then both are wrong together, while the dead node and the other are right.
The gateway sees the same in both cases, and they need different ranges. Searching a range that covers both would give a count over "the last 5 minutes" more than 5 minutes. The gateway now logs why it refuses.

**What would narrow it.** Nodes could poll each other's clocks, and tell a new gateway what the dead one last said. That was only reasoned about. It needs a new exchange between nodes,
fails after their own restart, and gives a wrong time if their machines have slept, where today's refusal gives none.

**Test.** `TestANewGatewaySearchesBesideADeadNodeAndAWrongClock` in `internal/read/search`.
