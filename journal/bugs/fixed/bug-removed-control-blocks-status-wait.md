# `status --wait` waits for a control member that was removed

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** While a control machine was replaced as the manual says, the wait between two restarts timed out, and advised starting the removed member.

**Cause.** The controller lists each silent address of its own `--control` as a member that is down, so that an emptied member is missed. That list changes only when the controller restarts, which a script that obeys the wait never reaches.

**Fix.** `remove-control` records the address in etcd, and such an address is not waited for. A member that joins from it clears the record.

**Cost.** One more key in control's etcd.

**Test.** `TestReplaceAControlMachine` in `internal/cluster/control`, which now waits as the manual does.
