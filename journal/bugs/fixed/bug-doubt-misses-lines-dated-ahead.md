# After a loss, answers about later times are complete without the lost lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** Lost lines that were dated five hours ahead were absent from a complete answer. A resumed tail skipped lost lines with no gap.

**Cause.** A doubt covered only timestamps before the loss, and tails ignored it.

**Fix.** A doubt covers every range until an operator acknowledges it, and a tail announces a gap. See [accepted loss](../../cluster/accepted-loss.md).

**What failed or was guessed wrong.** At first a later page, asked through a gateway beyond a cut, could call the gap complete. A cursor now records
the doubt.

**Cost.** Every answer is partial until `admin acknowledge`.

**Test.** `TestALossCoversEveryTimeUntilItIsAcknowledged` in `internal/server/node`.
