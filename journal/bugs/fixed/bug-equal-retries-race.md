# Of equal unkeyed requests that are retried at two gateways at once, one can be stored twice

State: fixed

**Found by** a script of an independent tester of [retries at another gateway](bug-retry-at-another-gateway.md).

**How it showed.** Each request was meant three times, and went to any of four gateways while the nodes were paused again and again. In 14 runs of 33, one or two of some thousands had a fourth copy.
No reply was lost, and no line. That was 8 runs of 23 before the [fixes to notices](bug-kept-notices-lock-gateway-out.md), and 6 of 10 after them.

**Cause.** All gateways can answer a claim with nothing while a refusal is free. Every holder answers with one, so spares are on their way to an earlier asker.
And they answer at different moments: one gets a refusal just after its answer, and another uses its own just before.

**Fix.** In each of those cases some gateway has just parted with an equal refusal. For 300 ms it says so in its answers, and an asker that got none asks again, for as long.
Side by side, 7 runs of 9 had a fourth copy before, and none of 12 after.

**What failed.** Only a gateway that was itself claiming said so, and the asker then asked again. That covered the spares, but 4 real runs of 12 still had a fourth copy.

**Cost.** A request that finds no refusal, just after an equal one did, is held for about 300 ms and asks up to five times. A claim that takes longer counts as [out of reach](../undecidable/bug-refusal-is-out-of-reach.md).
An answer has one more field. An earlier release neither sends nor reads it, and so keeps the race.

**Test.** `TestEqualRetriesAtOnceEachFindARefusal` in `internal/write/intake`.
