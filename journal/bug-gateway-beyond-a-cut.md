# After `accept-loss`, a gateway beyond a cut answers without the newer lines

State: cannot be fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Two nodes that are only cut off, with a gateway, are given up. That gateway's answers are complete without the lines that the
operator's side has saved since.

**Cause.** Nothing crosses the cut to tell that side.

**Why no fix is possible.** For that side, nothing differs from one node and all of control being down, in which searches must be complete. A lease
from control would close the case, and stop every search whenever control is down.

**What failed or was guessed wrong.** [What either side saves is now kept](bug-given-up-nodes-delete-lines.md), and the operator's side answers
partial until the loss is acknowledged.

**Test.** `TestNodesThatWereGivenUpBeyondACutGiveNoWrongAnswer` in `internal/replication/replica`.
