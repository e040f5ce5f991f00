# A test of patterns fails by chance, with a count that is too low

State: fixed

**Found by** repeated runs of every package side by side.

**How it showed.** Once in two runs on a crowded machine, `TestPatternsAgainstAPlainComputation` counted 43 lines of 45, after about 15 s. Over 10 minutes of replays of that trial did not repeat it.

**Cause.** Inferred, not seen: the trial had killed a node, whose port the kernel had chosen. The gateway goes on dialling such a node, and another test's node could take the port. The missing lines were exactly one shard's.

**Fix.** Property tests now reserve their nodes' ports, as the other tests do. The test also prints the count's summary when it fails.

**Cost.** None. The product is unchanged: real members check each other's cluster, which these tests leave empty.

**Test.** `TestPatternsAgainstAPlainComputation` in `internal/read/search`.
