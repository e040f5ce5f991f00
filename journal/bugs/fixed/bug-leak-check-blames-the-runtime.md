# The check for leaked goroutines fails by chance on the runtime's own

State: fixed

**Found by** a run of `.ci/run` on a machine with a load average of about 100.

**How it showed.** Every test of `tools/load` passed under the race detector, and the package then failed with eight "unexpected goroutines" in `runtime.runCleanups`.
The same commit had passed before, and 7,885 repeated runs without the detector had not shown it. Any package with a `leaks_test.go` could have met it.

**Cause.** The runtime lists its cleanup goroutines among the program's own while they have work. The check waits under half a second for goroutines to end.

**Fix.** The check leaves out the goroutines that run cleanups and finalizers. Waiting longer was rejected, since it would also pass a goroutine that a test leaves asleep for some seconds.

**Cost.** A cleanup that never returns is no longer reported.

**Test.** `TestTheRuntimesOwnWorkIsNoLeak` in `internal/testing/leaks`. `TestAGoroutineThatIsLeftIsALeak` shows that the check still finds a leak.
