# A delete or a growth does not wait for nodes that 0.1.0 gave up

State: fixed

**Found by** two independent testers, of backups and of replication.

**How it showed.** A loss was accepted under 0.1.0. After the upgrade a delete succeeded, the given-up nodes returned, and a complete search had the secret. After a growth, a complete count had 230 of 120 lines.

**Cause.** That release recorded no given-up nodes, and nothing made any node [unchecked](bug-replaced-node-undoes-a-delete.md) for its losses.

**Fix.** A controller that finds a doubt with no epoch makes every node unchecked, and notes in the map that it has done so.

**What was weighed.** Marking the nodes as the map is read would give members different maps of one version, which control takes for a loss of its state.

**Cost.** The map has field 32. After a loss or a restore under 0.1.0, deletes and growths wait until each node has reported or been removed.

**Test.** `TestNodesAreUncheckedOnceForALossOfTheFirstRelease` in `internal/cluster/control`.
