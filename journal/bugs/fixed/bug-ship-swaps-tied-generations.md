# `ship` can swap two generations that were last written in one tick of the clock

State: fixed

**Found by** `TestRandomRotationsAndCrashes`, with `-seed 27000038`, in 10 to 40% of runs.

**How it shows.** Between two looks, a log is copied and truncated, written again, renamed and compressed. Both generations have the same time of modification. The newer one's lines are sent first,
so lines with equal timestamps come back in the wrong order. Nothing is lost or repeated. With the times a millisecond apart, the order is right.

**Cause.** `olderFirst` broke a tie by the last name seen. The newer generation was open as `app.log`, and was deleted before `ship` saw its next name. `app.log` sorts before `app.log-20270101`.
The seed fails only when both writes fall within one tick of the file system's clock.

**Fix.** In a tie, a deleted file is ordered by the name of the archive that waits for its cursor.

**Tests.** `TestGenerationsOfOneInstantKeepTheirOrder` in `internal/write/ship`. `TestRandomRotationsAndCrashes` again demands the order of every line, and its seed passed 100 runs of 100.
