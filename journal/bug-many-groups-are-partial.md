# A table of very many groups is partial under a short timeout

State: open

**Found by** a review of the tests that [the fix of wrong rankings](bug-truncated-rows-not-highest.md) replaced.

**How it shows.** The highest groups of `stats count() by id | top 10` lead on no shard. With a timeout of 7 s every shard is listed as missing, though all are well. With a long one, the rows are right and complete.

An independent tester of statistics found the same of `count`. Of 1.4 million lines on 6 shards, each with its own ID, a count by that ID is partial at any timeout, though its total and its values are right.
Of 24 such counts at once over 400,000 lines, 4 were partial. Before that fix they were complete, but could list values that were not the largest.

**Cause.** Under a short timeout the gateway ranks only the groups that lead on some shard, and cannot rule out the others. Past the limits on groups, it does so at any timeout.
A count does so when all of its values do not fit the memory that is free. A value that no shard listed may then have a line on each.

**Left to try.** Read every group in whatever time is left, and fall back on the leaders. Past the limits, make several passes, each for a share of the groups. Neither was built.

**Test.** `TestTheHighestRowsAreFoundWithinAShortTimeout` and `TestACountOfVeryManyValuesIsComplete` in `internal/read/search`.
