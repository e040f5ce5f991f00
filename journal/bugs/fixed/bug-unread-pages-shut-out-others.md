# One caller's unread pages made everybody's searches busy

State: fixed

**Found by** an independent tester of reads.

**How it showed.** Sixteen requests for `newest=10000` that nobody read, as behind `| less`, made another caller's searches, lists and
tails get 429 on an idle cluster, for up to an hour.

**Cause.** Only exports had a share for each caller. Pages and counts could take the gateway's whole pool, and kept it until they were read.

**Fix.** A caller must leave free a third of what its pages and counts hold. What it is forced to hold beyond three quarters of the
pool, by replies that have already come, is not held against other callers.

**Cost.** A single caller, or all those behind one proxy, can use three quarters of the search memory.

**Test.** `TestOneCallersPagesLeaveMemoryForOthers` in `internal/read/admit/admit_test.go`.
