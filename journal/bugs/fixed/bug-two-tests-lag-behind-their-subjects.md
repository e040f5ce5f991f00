# Two tests failed now and then, and both were wrong

State: fixed

**Found by** the full test suite, on a busy machine.

**How it showed.** `TestMasksAgreeWithPlainReplacement` wanted `1#`, and got `##`. A test of a resumed backup waited in vain for its second shard.

**Cause.** Masks had come to [cover a copy beside signs such as `#`](bug-mask-misses-copy-in-a-path.md), and the test's model had not. The backup's test kills one shard's nodes, but fsyncs took up to 0.8 s, so control had moved both shards to those.

**Fix.** The model has the new rule. The three tests that interrupt a backup keep their members' files in memory, as others do that need replicas to stay.

**Test.** The same.
