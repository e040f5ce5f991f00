# The test of a yield fails when one thread loses its processor

State: fixed

**Found by** a run of the checks beside other load.

**How it showed.** `TestYieldLetsAReaderOfTheNetworkRun` failed: 200 writes took 3,188 yields, against a bound of 1,000.

**Cause.** The test was wrong. It summed the yields, and so timed the machine. On crowded cores, the failing runs that were looked at had one write that took over 1,000 yields, and 199 that took 1 or 2. Probably another thread of the runtime had taken that write's event, and was then descheduled.

**Fix.** The bound is the same, and one of five rounds must meet it. On crowded cores an independent checker saw the old test fail 401 of 14,437 runs, and this form none. It catches the planted faults that it was tried on.

**What failed.** The first fix left out the slowest 10 writes. The checker planted a fault that polls 50 times and then skips 3,000, which the old test caught and that one missed.

**Test.** That test, in `internal/base/gosched`.
