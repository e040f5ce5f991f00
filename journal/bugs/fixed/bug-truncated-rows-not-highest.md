# A complete table may lack its highest rows

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With hundreds of thousands of groups and the default timeout, `stats` was complete, and gave exact rows with `truncated`, but some higher rows were
not among them. So it was at any timeout past the limits on groups. A count's list of values was alike, and gave `unlisted_at_most`.

**Cause.** The gateway ranks only the groups that lead on some shard. It knew when another group might be higher, but that did not affect the verdict.

**Fix.** Such a table is partial, with every shard listed as missing, since any may have lines of the higher group. Its rows are as before.
A count lists only the values that no unlisted one can exceed. If there is none, it lists the leaders and is partial.
The values of `fields` and of an overview are left as they were: they do not claim to be the largest, and give their bound.

**What was tried.** [Reading every group](bug-top-misses-spread-groups.md) is right, but takes seconds, so under a short timeout it would give no rows at all.
Past the limits, an exact ranking needs several passes, each for a share of the groups. That has not been built.

**Cost.** Availability. A `top` or a count by a field like an ID, in which nothing stands out, needs [a sweep](bug-many-groups-are-partial.md). Without the time for one it is partial, even if its rows happen to be right.
The terminal then exits 3. A count by such a field may list fewer values.

**Test.** `TestRowsThatMayNotBeTheHighestAreNotComplete` and `TestACompleteCountListsOnlyTheLargestValues` in `internal/read/search/count_sieve_test.go`,
and `TestStatsByManyValues` for a ranking by another function.
