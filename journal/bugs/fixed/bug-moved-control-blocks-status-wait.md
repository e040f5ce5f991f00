# `status --wait` waited for a moved control member's old address

State: fixed

**Found by** an independent test of the manual's procedures.

**How it showed.** After a documented move, all three members voted, and `status` listed the old address as a fourth that was down.

**Cause.** Only `remove-control` noted an address as given up. A rejoin under a new address did not.

**Fix.** A rejoin notes the old address too, once the member has been added under its new one.

**What went wrong.** At first every rejoin noted the address before removing the member. For a moment `status` then missed nobody, with two members of three, so a rolling restart could have gone on too soon. `TestReplaceAControlMachine` failed under load.

**Test.** `TestAMemberThatHasMovedIsNotAwaitedAtItsOldAddress`.
