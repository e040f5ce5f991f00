# Statistics by a repeated stack trace kill every node

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** 60,000 lines each had their own `id` and the same stack trace of 16 kB. Four of `stats count() by id, stack` at once took all three nodes past 2 GiB.

**Cause.** A node checks a count's memory between steps, and sized a step by the stored text, in which a repeated value counts once. So one step copied the trace into 4,096 keys, several times over. The tallies of a segment also kept a second copy of every key, which nothing counted.

**Fix.** A step adds up the copies that each row can lead to before it makes them, and ends at 1 MiB (`storage/segment/count_step.go`). That holds for every way of counting, for `first`, `last` and `values`, and for diverted batches. Tallies keep only the numbers of their cells, which the table brings up to date when it narrows. Running jobs' cells are now added up, so new jobs cannot fill the memory that others have yet to give back.

**Cost.** One more pass over the rows of a step, and more steps where values are long.

**Test.** `TestAStepEndsByTheBytesThatItMakes` in `storage/segment`, which also compares each answer with a plain sum.
