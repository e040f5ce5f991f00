# A test of diversion fails about once in a hundred runs

State: fixed

**Found by** a run of the tests of `write/intake`.

**How it showed.** In `TestRequestsAreDivertedAfterAChange`, a new gateway refused every request, in 4 runs of 400.

**Cause.** A call on a link that is down waits for the next attempt to connect. A simulated connection did not announce its opening, so a call that had begun just before waited for good. Real connections were not affected.

**Fix.** Both kinds of connection announce it in the same way.

**Test.** That test, with `-count=1000`.
