# A rule sees each piece of a very long line alone

State: open

**Found by** an independent test of rules.

**How it shows.** `ship` cuts a line at 8 MiB, and syslog at 4. `Bearer \S+` misses a token if the cut falls on that space. A `match` on words or on unusual fields takes only the pieces that have them.

**Cause.** The pieces travel in different requests, perhaps to different gateways. Both cut at a space or a comma, so a secret of one word stays whole.

**Left to try.** Send each piece with some text from beyond its ends, which the masks read and the gateway does not store. An older gateway would store it, so `ship` must first learn the cluster's version.

**Test.** `TestAMaskReachesAcrossTwoPieces` in `internal/write/ship/parse`.
