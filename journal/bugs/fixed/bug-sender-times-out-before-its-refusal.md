# A sender gave up before its refusal came, and its retry was stored twice

State: fixed

**Found by** an independent test with Grafana Agent's User-Agent.

**How it showed.** In a short outage, a Loki sender that waits 10 s was held for 25. It hung up, the write then succeeded, and its retry of a small batch was stored again.

**Cause.** The long hold was the default for Loki and `_bulk`, and only two names got the short one. So every sender that nobody had listed got the unsafe case.

**Fix.** The default is 8 s on every protocol. One table, in `hold.go`, names the senders that are known to wait 30 s or more, and those whose default is 5 s.
Remembering the write of a sender that has hung up would need no table, but [can acknowledge an equal request without storing it](../../ingest/refusals.md#what-we-left-out).

**Cost.** A sender that never retries and is not in the table, such as winston-loki, drops its batch after an outage of 8 s, where it bore 25.

**Test.** `TestASenderIsRefusedBeforeItsUsualTimeout` in `internal/write/intake`.
