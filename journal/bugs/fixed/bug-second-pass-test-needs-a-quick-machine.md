# A test of a count's second pass fails on a crowded machine

State: fixed

**Found by** a run of the checks beside other load.

**How it showed.** `TestSecondPassDoesNotWaitForASilentShard` failed under the race detector, with every shard missing.

**Cause.** The test was wrong. It asks for the order of two events, but its timeout of 5 s also demanded that 18,000 long values be counted twice within 4 s. With a seventh of a core it failed 7 of 7 times.

**Fix.** Its timeout is 20 s, so the passes have 15 s. It asserts the same. With a seventh of a core it passed 7 of 7 times, and it still fails if the second pass waits for the silent shard.

**Cost.** The test takes 11 s longer.

**Test.** That test, in `internal/read/search`.
