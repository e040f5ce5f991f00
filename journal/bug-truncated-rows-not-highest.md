# A truncated table may lack its highest rows

State: open

**Found by** an independent tester of the clients.

**How it showed.** With hundreds of thousands of groups and the default timeout, `stats` gives exact rows with `truncated`, and some higher rows are
not among them. So it does at any timeout past the limits on groups. A count's list of values is alike, and gives `unlisted_at_most`.

**Cause.** The gateway ranks only the groups that lead on some shard.

**What was tried.** [Reading every group](bug-top-misses-spread-groups.md) is right, but takes seconds, so under a short timeout it would give no rows at all.
Past the limits, a fix needs several passes, each for a share of the groups. That has not been tried.

**Test.** `TestTheHighestRowsAreFoundWithinAShortTimeout` in `internal/read/search`.
