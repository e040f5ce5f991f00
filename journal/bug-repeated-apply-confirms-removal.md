# Repeating an unconfirmed removal exits 0

State: open

**Found by** an independent test of the operator's tools.

**How it shows.** With two of three nodes down, applying `roles: {}` exits 1, and calls it safe to repeat. The repeat exits 0, though most nodes still lack the change, so a loss of control's disks could undo it.

**Cause.** `adminCall.apply` awaits a confirmation only if the settings have changed. A file that only removes what is gone changes nothing.

**Left to try.** Nothing has been tried. Every confirmed `apply` could await the present map. That might also allow [the fix that was taken back](bug-apply-breaks-cold-reads.md).

**Test.** `TestRepeatingARemovalDoesNotConfirmIt` in `internal/cluster/control`.
