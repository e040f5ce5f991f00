# On a busy machine, a member redials dead nodes faster than its limit

State: fixed

**Found by** CI.

**How it showed.** 200 failing links made 474 dials where the limit allowed 442. With six copies of the test on two cores
and under the race detector, 2 runs of 120 failed, one with 520 dials against 446.

**Cause.** The product was wrong, and the test was right. `rate.Limiter` reads the clock before it takes its lock, and stores that
reading as its last. A caller that is held up in between sets the time back, and the next caller is paid again for the same interval.
The rate of repair traffic and the limits on four kinds of log line had the same fault.

**Fix.** `throttle.Limiter` reads the clock under its lock, and all of these use it. The test of the links keeps its bound,
and now checks it every 10 ms of a fake clock.

**What failed or was guessed wrong.** The test's comment said that a busy machine could only make the dials fewer.

**Cost.** None.

**Test.** `TestCallersThatAreHeldUpEarnNoExtraTokens` in `internal/base/throttle`, and `TestManyLinksThatFailDialAtABoundedRate` in `internal/rpc/wire`.
