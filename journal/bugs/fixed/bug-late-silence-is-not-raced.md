# A shard is missing beside two good replicas, if its hedges have just lost and its node then falls silent

State: fixed

**Found by** a run of fresh seeds: 27010819204, at 772ebe17. It was not shown on real processes.

**How it showed.** One node lost packets. A count asked it for a shard, asked neither of the other two in 1.6 s, and was partial.

**Cause.** The request before had left the shard in [debt](../../searching/slow-groups.md): the simulation's nodes refuse to list fields, and a refused hedge is charged like a lost one.
The last chance disregards the debt if the awaited node is silent, but it comes once, and the node had been silent for 3 ms too little. The last resort went by the debt alone.

**Fix.** The last resort has the same exception as the last chance.

**Cost.** One more request, for a shard in debt whose node has been silent for 0.4 s. A group that is slow throughout drew 1.12 attempts a shard, against a goal of 1.25.

**Test.** `TestANodeThatFallsSilentLateIsRacedWhateverTheShardsDebt` in `internal/read/scatter`. With the fix, the seed passes at that commit.
