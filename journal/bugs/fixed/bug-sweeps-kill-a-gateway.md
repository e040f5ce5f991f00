# 32 statistics by an ID at once kill a gateway

State: fixed

**Found by** an independent tester of [the sweep](bug-many-groups-are-partial.md), which brought it in.

**How it showed.** 32 requests for `stats count() by id` with a step and a long timeout took a gateway past 1.5 GiB, and it died. A sweep that ran out of time also lost the partial answer that it already had, in 23 of 160 replies.

**Cause.** What a sweep keeps between slices, over 40 MiB, was charged to nothing. And it summed a slice against the call's deadline, not its own, which then marked the whole call as given up.

**Fix.** A gateway runs two sweeps at a time. Another waits for up to half of its time, and then sends its first answer, as partial. Summing a slice stops when the sweep must.

**Cost.** Two long sweeps make other such questions partial meanwhile.

[Pages](../../queries/statistics-pages.md) have since replaced the sweep. What they keep is charged to the pool, and no question waits for another.

**Test.** `TestManyQuestionsByAnIDShareTheMemory` and `TestASumThatRunsOutOfTimeGivesWholeGroupsAsPartial` in `internal/read/search`.
