# One replica's odd read error fails a write that two others would save

State: fixed

**Found by** a reader of the code.
**How it showed.** In a scripted test only. The request failed at once, though two members were well.
**Cause.** A replica calls any error that it does not know, such as `ESTALE`, a malformed batch, and the gateway gave up at the first such reply.
**Fix.** The gateway gives up only when two replicas say so. One alone counts as down.
**Cost.** None.
**Test.** `TestOneReplicasOddErrorFailsNoWrite` in `internal/write/ingest/router_test.go`.
