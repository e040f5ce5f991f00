# A chance word in masked text erases a pushed line's service

State: fixed

**Found by** an independent test of [the hidden labels](../../queries/pushed-labels.md), which caused it.

**How it showed.** With the mask `postgres://\S+`, a line of `{component="postgres"}` that had such a URL got the service `[masked]`.

**Cause.** Masks spare a sender's fields from such chance copies, but did not know the hidden one.

**Fix.** They do. The service also follows the very field that gave it.

**Cost.** None.

**Test.** `TestAChanceWordInMaskedTextLeavesTheService` in `internal/read/loki`.
