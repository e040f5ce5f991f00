# A test takes a member that has exited for running

State: fixed

**Found by** a run of the tests of `cluster/control` on a crowded machine.

**How it showed.** `TestRollingRestart` stopped a gateway, waited for its exit, and failed with "g1 is already running".

**Cause.** Only a zombie with one thread counted as gone. While it is being reaped, a process shows as dead, or with no threads, and so seemed to run again.

**Fix.** Those count as gone too.

**Test.** `TestAProcessThatIsBeingReapedStaysGone` in `testing/process`.
