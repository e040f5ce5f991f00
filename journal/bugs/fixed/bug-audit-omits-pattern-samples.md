# The audit says that a patterns reply had no log lines

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Each pattern has a whole line as its sample, and the entry had `"lines":0`.

**Cause.** The audit took the summary's count, which leaves samples out.

**Fix.** It also counts each sample that is written.

**Cost.** None.

**Test.** `TestAuditAndCredentials` in `internal/server/gateway`.
