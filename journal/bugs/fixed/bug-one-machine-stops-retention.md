# Retention stops when all nodes name one machine

State: fixed

**Found by** a tester's lead, which was then shown on real processes.

**How it showed.** All nodes were restarted with the same `--machine`. The horizon stood still for good. `status` said that nothing could be written, and showed the retention as if it worked.

**Cause.** Since [each machine counts once](bug-large-machine-sets-the-horizon.md), control waited for the clock of a second machine, and there was none.

**Fix.** If every node of the map names one machine, each node counts for the horizon's steady advance, as it does for [a gateway's time](bug-one-clock-on-cloned-machines.md).
That advance is bound by monotonic clocks, so a jump deletes nothing early. A new or shorter retention makes the horizon jump, and is still refused until there is a second machine.

**Cost.** None.

**Test.** `TestRetentionGoesOnWhenAllNodesNameOneMachine` in `internal/server/node`.
