# Part way through an upgrade, complete counts are too high or too low once a shard is marked as strayed

State: fixed

**Found by** an independent tester of [the fix that caused it](bug-missed-growth-counts-retries-twice.md). No release had it.

**How it showed.** A grown cluster has diverted batches and a strayed shard, and only some of its nodes are upgraded. Of 60 lines, complete counts had from 46 to 74.

**Cause.** A node of an earlier build skips the rule for strays, and the gateway could not tell. Two copies of a diverted batch then named different homes, so both were counted, or each was left to the other.

**Fix.** A reply says that the rule was applied. A gateway that sent the rule refuses any other reply.

**What failed or was guessed wrong.** Counting again without the rule was only reasoned about. It would count the real strays twice.

**Cost.** One more field in a count's reply. While a shard is marked as strayed, an upgraded gateway's counts can be partial until the nodes are upgraded too. Searches are not affected.

**Since.** Members of version 3 of the protocol refuse earlier ones, so the check is gone.

**Test.** `TestStraysAfterAGrowthAreCountedOnce` in `internal/read/search`.
