# A refused request is stored twice once its tenant has moved

State: fixed

**Found by** an independent test of retries.

**How it showed.** Requests with coarse times, or with `_id`s, got 503. Their tenant got its own dataset, and their retries were stored there too.

**Cause.** Gateways remember a refusal under its dataset and tenant, and looked only under the present ones.

**Fix.** They also look under each that [the history](../../replaced/first-tries.md) gave the sender in the last hour.

**Test.** `TestARefusedRequestIsKnownAfterItsTenantHasMoved` in `write/intake`.
