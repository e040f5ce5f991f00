# `status --wait` waited for a moved control member's old address

State: fixed

**Found by** an independent test of the manual's procedures.

**How it showed.** After a documented move, all three members voted, and `status` listed the old address as a fourth that was down.

**Cause.** Only `remove-control` noted an address as given up. A rejoin under a new address did not.

**Fix.** Both go through `retire`.

**Test.** `TestAMemberThatHasMovedIsNotAwaitedAtItsOldAddress`.
