# Subqueries with a limit kill a gateway

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** Eight subqueries of 2,000 sorted stack traces of 200 kB each held 400 MB, and the gateway passed 2 GiB.

**Cause.** A subquery kept each value whole until its last round, outside the pool, though only hashes are sent.

**Fix.** `query.Members` hashes each value as it comes, and keeps at most 32 short ones for the index.

**Cost.** None.

**Test.** `TestASubqueryKeepsNoLongValues` in `read/search`.
