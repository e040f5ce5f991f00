# Some 503s lack `Retry-After`, and the API's description differs from the gateway

State: fixed

**Found by** a review of the guarantees.

**How it showed.** The OpenAPI description listed two encodings of four, a 429 that ingest never gives, no 415, and no `Retry-After` for a read's 503.
A stopping gateway's 503, and one handed on from control, did lack that header.

**Cause.** The description was written apart from the code, and those two replies apart from the other refusals.

**Fix.** Both replies have the header, and the description and the client's comments say what the gateway does.

**Cost.** None.

**Test.** `TestControlsRefusalSaysWhenToRetry` in `internal/cluster/agent`; `TestAStoppingGatewaySaysWhenToRetry` in `internal/auth/audit`.
