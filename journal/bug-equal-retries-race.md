# Of equal unkeyed requests that are retried at two gateways at once, one can be stored twice

State: open

**Found by** a script of an independent tester of [retries at another gateway](bug-retry-at-another-gateway.md).

**How it showed.** Each request was meant three times, and went to any of four gateways while the nodes were paused again and again. In 14 runs of 33, one or two of some thousands had a fourth copy.
No reply was lost, and no line. That was 8 runs of 23 before the [fixes to notices](bug-kept-notices-lock-gateway-out.md), and 6 of 10 after them.

**Cause.** Not known for the real runs. The test shows one way: every gateway that holds a refusal answers a claim with one. While a spare one is on its way to the first asker, a second asker finds none, and writes new batches.

**What failed.** A gateway that was claiming said so in its answer to an equal claim, and the asker then asked again. That closed the way above, but 4 real runs of 12 still had a fourth copy. So there is another cause, and the change was not kept.

**Left to try.** Trace a real run. A hint may reach a busy gateway after the retry, and two claims at one gateway may race as two gateways' do.

**Test.** `TestEqualRetriesAtTwoGatewaysAtOnceEachFindARefusal` in `internal/write/intake`.
