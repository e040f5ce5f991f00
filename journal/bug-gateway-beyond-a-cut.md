# After `accept-loss`, a gateway beyond a cut answers without the newer lines

State: undecidable

**Found by** an independent tester of release 0.1.0.

**How it showed.** Two nodes that are only cut off, with a gateway, are given up. That gateway's answers are complete without the lines that the
operator's side has saved since.

**Cause.** Nothing crosses the cut to tell that side.

**The two histories.** For that side, nothing differs from one node and all of control being down, in which searches must be complete. A lease
from control would close the case, and stop every search whenever control is down.

**What failed or was guessed wrong.** [What either side saves is now kept](bug-given-up-nodes-delete-lines.md), and the operator's side answers
partial until the loss is acknowledged.

**The same with no cut.** If control later loses its state, and hears only given-up nodes that can serve by themselves, it takes their side for the cluster. It cannot be told from one whose other nodes are dead and hold nothing newer.
When the others return, their later epoch wins. If the given-up side's is higher, through a loss of its own on a later clock, control does not ask for their maps and raises no new doubt.
Their replicas still report their lines, and are copied. On real processes all lines were back 0.7 s after those nodes started, and until then answers had only the hint of an acknowledged loss.

**Safe behaviour.** A gateway that reaches neither control nor every node says so, in a hint on each complete answer. With `--partial-when-cut-off` those answers are partial.

**Test.** `TestAGatewayThatIsCutOffSaysSo` in `internal/read/search`, and `TestNodesThatWereGivenUpBeyondACutStopAnsweringOnceItEnds` in `internal/replication/replica`.
