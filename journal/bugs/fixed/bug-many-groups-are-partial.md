# A table of very many groups is partial at any timeout

State: fixed

**Found by** a review of the tests that [the fix of wrong rankings](bug-truncated-rows-not-highest.md) replaced, and an independent tester of statistics.

**How it showed.** Of 1.4 million lines on 6 shards, each with its own ID, a count by that ID was partial at any timeout, though its total and its values were right.
So was `stats count() by id | top 10` over 320,000 groups with a timeout of 7 s, if its highest groups led on no shard.

**Cause.** The gateway ranked all groups only if they fitted in memory at once, and if 8 s were left. Otherwise it ranked those that lead on some shard, and could not rule out the others.

**Fix.** An answer that would be partial for that reason is followed by a *sweep*. It counts the values in slices of their hashes, each small enough for every shard to give all that it has.
A value is summed whole in one slice, and only the highest are kept between slices. The sweep stops once its pace shows that it cannot end by nine tenths of the timeout, and the first answer is then sent, as partial.
A node says that it has applied the slice, so beside one of an earlier release the answer stays partial.

On real processes, the 1.4 million IDs gave a complete count in 4 s, and a complete `top 10` of a sum in 13 s, on 32 cores with a load of over 200. Under the default 2 s they were still partial there.

**What failed or was guessed wrong.** The first slice was at first sized by how far the first replies had been cut. A second pass replaces those replies, so the sweep began with all values in one slice, and gave up.
It now goes by the lines that the replies leave out.

`TestMoreValuesThanFitInMemoryAreRanked` once got a partial answer under the race detector, beside its package's other tests on a busy machine. Ten copies on one core repeated that in 8. In each, a shard had waited 15 s for its first reply, [which no timeout allows](../../../docs/search.md), and the answer named it.
The two that passed gave up no shard, and 12 runs, most on a fifth of a core, all passed. The test now runs alone, with the same assertions.

**Cost.** Such a question now works for up to its whole timeout, where it ended early as partial. It takes up to 16 MiB more of the search memory, and each slice searches the range again.
Questions that were complete do no more work. `Count` gains a field 42, and `Counts` a field 33.

**Test.** `TestMoreValuesThanFitInMemoryAreRanked`, `TestStatsByManyValues`, `TestACompleteCountListsOnlyTheLargestValues` and `TestACountWhosePagesFailIsPartial` in `internal/read/search`.
