# Nodes keep the plan of every tail that has ended

State: fixed

**Found by** an independent test of tails.

**How it showed.** Short tails, each with another large expression, took every node past 1.5 GiB in 28 s.

**Cause.** Polls kept their prepared plans in a pool of maps, each emptied only at 2,048 entries, whatever their size.

**Fix.** Polls use the cache that searches do, which counts bytes and drops the least recently used. They have one of their own, since hundreds of tails would otherwise displace the plans of an outage's repeated searches.

**Cost.** Where open tails have over 32 MiB of very large plans, polls prepare some again each time.

**Test.** `TestThePlansOfEndedTailsAreBoundedInBytes` in `read/explore`.
