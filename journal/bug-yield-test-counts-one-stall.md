# The test of a yield fails when one thread loses its processor

State: fixed

**Found by** a run of the checks beside other load.

**How it showed.** `TestYieldLetsAReaderOfTheNetworkRun` failed: 200 writes took 3,188 yields, against a bound of 1,000.

**Cause.** The test was wrong. It summed the yields, and so timed the machine. On crowded cores, the failing runs that were looked at had one write that took over 1,000 yields, and 199 that took 1 or 2. Probably another thread of the runtime had taken that write's event, and was then descheduled.

**Fix.** The bound of 5 yields a write now holds for all but the slowest 10 writes, and not for their mean. On crowded cores, 576 of 18,000 runs had a write of over 800 yields, and the new test failed none of another 18,000. With the poll taken out it still fails.

**Test.** That test, in `internal/base/gosched`.
