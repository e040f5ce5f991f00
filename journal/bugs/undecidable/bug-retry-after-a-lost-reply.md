# A request with no key is stored twice if its reply is lost

State: undecidable

**Found by** an independent tester of release 0.1.0, as part of [retries at another gateway](../fixed/bug-retry-at-another-gateway.md).

**How it showed.** A request with no key and no `_id`s is saved. The connection breaks, the sender gives up waiting, or the gateway dies, before the reply arrives. The sender repeats the request, and each line was stored twice.

**What is fixed.** A request with precise times [is its own key](../../ingest/own-keys.md), so its retry is stored once. This file had wrongly said that no fix was possible for any request.

**The two histories.** What remains is a request with coarse times, or none. In one history its reply is lost, and the sender repeats it. In the other the reply arrives, and the program logs the same lines
again within the second, as a heartbeat does. Let the connection break at the same moment in both, just before or just after the reply's last packet reaches the sender. The cluster then receives the same bytes at the same times.

**Safe behaviour.** It is stored twice. An `Idempotency-Key`, or `_id`s, tell the two apart.

**Test.** `TestOnlyAPreciseRequestFromTheSameSenderIsARetry` and `TestACoarseRetryThatNoGatewayKnowsOfIsStoredTwice` in `internal/write/intake`, and the simulation's `-unkeyed`.
