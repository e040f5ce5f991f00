# A settings file with tens of thousands of names kept control busy

State: fixed

**Found by** an independent test of the limits.

**How it showed.** `apply` got 503 after 15 s, saying that it may have taken effect, and the controller went on working.

**Cause.** The YAML package compares every pair of a mapping's keys, before any section's own limit is checked.

**Fix.** A mapping with more keys than any section allows is refused first.

**Test.** `TestAHugeSectionIsRefusedBeforeItIsDecoded` in `model/settings`.
