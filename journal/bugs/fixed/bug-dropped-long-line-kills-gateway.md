# One dropped line of 1.5 MB killed a gateway

State: fixed

**Found by** an independent test of rules.

**How it showed.** By syslog or RELP the gateway panicked, and the sender's retry went to the next. A rule could also drop one part of a line, and keep another.

**Cause.** Rules saw and counted a long line's parts, and the reply counted lines. The difference went into a counter, below zero.

**Fix.** Rules see the line whole, so its parts share one fate, and a mask reaches across a cut. One tally feeds replies, metrics and quotas.

**Test.** `TestALongLineHasOneFate`, `TestAMaskReachesAcrossACut`.
