# A table of very many groups is partial under a short timeout

State: open

**Found by** a review of the tests that [the fix of wrong rankings](bug-truncated-rows-not-highest.md) replaced.

**How it shows.** The highest groups of `stats count() by id | top 10` lead on no shard. With a timeout of 7 s every shard is listed as missing, though all are well. With a long one, the rows are right and complete.

**Cause.** Under a short timeout the gateway ranks only the groups that lead on some shard, and cannot rule out the others. Past the limits on groups, it does so at any timeout.

**Left to try.** Read every group in whatever time is left, and fall back on the leaders. Past the limits, make several passes, each for a share of the groups. Neither was built.

**Test.** `TestTheHighestRowsAreFoundWithinAShortTimeout` in `internal/read/search`.
