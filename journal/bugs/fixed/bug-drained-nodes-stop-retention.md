# Switching off drained nodes stops the retention

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Four of seven nodes were drained, and switched off together. With a retention of 10 s, every line was still there after 70 s, under a healthy `status`. `admin shards` was refused too.

**Cause.** While most nodes are silent, control takes itself to be cut off: it moves no horizon, and marks no node as down. It counted the drained ones, so that state never ended.

**Fix.** A silent node that is draining, and has no part in any shard, is not counted. Control must still hear half of the others.

**Cost.** None.

**Test.** `TestNodesThatWereDrainedMayFallSilentTogether` in `internal/cluster/control`.
