# One wide record stops `ship` for good

State: fixed

**Found by** an independent test of ingest.

**How it showed.** A record of about 1,000 members, alone in its request, got 400 in every run.

**Cause.** The fields that `ship` adds pushed its time past the gateway's limit, and a keyed request needs a time.

**Fix.** `ship` puts the time first in a wide record. If a gateway still finds none, it sends the time of the request as `sent_at`.

**Cost.** None.

**Test.** `TestAddedFieldsPushNoTimePastTheLimit` in `internal/write/ship/parse`, and `TestARequestInWhichTheGatewayFindsNoTimeIsStored` in `internal/write/ship`.
