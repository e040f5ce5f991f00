# Counts that have ended keep their memory on a busy node

State: fixed

**Found by** a flood of counts by long values, on members under a cap on memory.

**How it showed.** Sixty of `stats count() by message` at once, over lines of 0.8 MB on 12 shards, took all three nodes past 2 GiB in one run of three. Only two large counts may run at once, but the heap held twenty.

**Cause.** An offer of work for a helper referred to its count, and on a busy node offers wait longest. So a count's values outlived its permit. Each reply also kept the room of all its values after it was cut, and several loops read 16 or 32 values at once, whatever their length.

**Fix.** A count that is closed lets go of its values, and nothing refers to it. A reply is built only up to its credit. Those loops go by the segment's longest lines. At most 32 jobs share the memory of statistics, and the others wait. The same flood now peaks under 900 MiB.

**Cost.** None for usual counts.

**Test.** `TestAWaitingOfferDoesNotKeepAnEndedCount` and `TestACountReadsFewLongValuesAtOnce` in `storage/segment`, and `TestOnlySoManyJobsShareTheMemory` in `read/serve`.

**Wrong guesses.** The buffers of paused steps, and the number of jobs. Bounding those did not stop it. A heap profile at the peak showed the cause.
