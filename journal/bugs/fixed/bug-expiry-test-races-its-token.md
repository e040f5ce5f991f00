# The test of expiring tokens fails by chance if the tail is slow to start

State: fixed

**Found by** a run of `.ci/run`, under the race detector on a busy machine.

**How it showed.** `tail` exited 1 with "the answer ended before its summary", where the test wanted "expired at".

**Cause.** The token lasted 2 s, and the test assumed that the tail would have begun by then. The audit shows that it was admitted 38 ms before the token expired, and was ended before its first checkpoint.
A tail that has not begun does not reconnect, as documented, so it never met the refusal.

**Fix.** The token lasts 15 s. The test demands the same. It still rests on real time, and would fail if the tail took just that long to start.

**Cost.** The test takes 13 s longer.

**Test.** `TestAuditAndCredentials/expiry` in `internal/server/gateway`.
