# One sender's request is taken for another's retry

State: fixed

**Found by** an independent test of retries.

**How it showed.** Two tenants of one dataset sent one key and body. Both got 200, and only the first had lines. Two hosts' equal requests whose times only looked precise did the same.

**Cause.** A request's digest had its dataset and not its tenant, and its own key had nothing of its sender's address.

**Fix.** From cluster version 4 they have both. The address is the first in `X-Forwarded-For`, or else the connection's. The upgrade is [a change in the history](../../replaced/first-tries.md), so a retry can cross it. `shardlight_ingest_repeated_lines_total` counts what is taken for a retry.

**Cost.** A retry with no key is stored twice if it comes from another address, as through two proxies that do not pass the sender's on.

**Test.** `TestTwoTenantsOfADatasetMayUseOneKey`, `TestEqualPreciseRequestsFromTwoAddressesAreBothStored` and `TestARetryAcrossTheUpgradeIsStoredOnce` in `write/intake`.
