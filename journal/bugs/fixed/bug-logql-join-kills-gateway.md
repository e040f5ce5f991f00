# One LogQL join kills a gateway

State: fixed

**Found by** an independent test of members under a cap on memory.

**How it showed.** `group_left(stack)` gave a label of 90 kB to each of 30,000 series, and the gateway passed 2 GiB in 3 s.

**Cause.** The evaluator charged only its results, and only after each step. The keys that operators made on the way, and their maps of known keys, were not counted.

**Fix.** Every operator makes its keys through one function, which keeps each once, and charges it first. Results are charged series by series, and so is what JSON adds to their labels.

**Cost.** A metric is refused if working it out takes over a fifth of the search memory. That is beside its answer's fifth.

**Test.** `TestAnEvaluationEndsWithinItsStep` in `model/query/logql`.

**Not chosen.** One limit for both would have refused sums of 50,000 series that fit before.
