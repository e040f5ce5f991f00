# A pair in a message replaces its request's tenant

State: fixed

**Found by** an independent test of ingest.

**How it showed.** `INFO copied rows tenant=acme`, sent with `X-Scope-OrgID: shop`, was stored with the tenant `acme`.

**Cause.** The header filled the field only where a line lacked it, and a field that ingest had read from the message passed for the sender's.

**Fix.** From cluster version 5, a chunk lists such lines, and the header replaces their field. That happens after they are measured, so no ID changes. A record's own member or a stream's label still wins.

**Cost.** Rules and searches on `tenant` now see the header's value in such lines.

**Test.** `TestNoTextReplacesATenant` and `TestARetryIsStoredOnceIfTheUpgradeGivesALineItsRequestsTenant` in `internal/write/intake`.
