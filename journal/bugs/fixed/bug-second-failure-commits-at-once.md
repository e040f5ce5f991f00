# A node that failed twice had its shrink committed at once

State: fixed

**Found by** a test on real processes, before any release had it.

**How it showed.** A node was killed, and started 27 s later. It rejoined shard 0, while two other shards still lacked it. It was killed again, a second member of shard 0 followed 10 s later, and the first came back.
The shard stayed missing. Release 0.3.3 served it.

**Cause.** The 20 s for which [a commit is deferred](../../cluster/deferred-commit.md) had been made to run from [the node's failure](../../cluster/wait-from-the-failure.md). A node keeps that date while any shard lacks it, so that a crash loop cannot put off its replacement.
So the 20 s were over before the second failure began. A shrink that came late, as after a pause of another member, was committed at once too.

**Fix.** The 20 s run from the shard's own shrink again. The node's date stands in only for a shrink that this controller did not see, so an election still does not start them again.
A late shrink can thus hold up its shard's copy for up to 20 s. One case is left: an election during the second deferral goes by the first failure, and commits.

**Test.** `TestACommitIsDeferredAnewForANodeThatHadRejoinedOnlySomeShards` and `TestACommitIsDeferredAfterAShrinkThatComesLate` in `internal/cluster/placement`.
