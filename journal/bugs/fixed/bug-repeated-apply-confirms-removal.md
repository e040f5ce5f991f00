# Repeating an unconfirmed removal exits 0

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With two of three nodes down, applying `roles: {}` exited 1, and called it safe to repeat. The repeat exited 0, though most nodes still lacked the change, so a loss of control's disks could undo it.

**Cause.** `adminCall.apply` awaited a confirmation only if the settings had changed. A file that only removes what is gone changes nothing.

**Fix.** Every request that reaches `putSettings` awaits the confirmation of its map, changed or not. So an `apply --yes` that changes nothing now exits 1 too while most nodes are down.

**Test.** `TestRepeatingARemovalDoesNotConfirmIt` in `internal/cluster/control`.
