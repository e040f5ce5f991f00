# A rebuilt replica is taken for an old copy, and one more hurt disk strands the shard

State: fixed

**Found by** seed 8950040727 of the simulation.
**How it showed.** One of a pair was emptied and rebuilt. When the other was rolled back 0.1 s later, both were lost, and waited for each other.
**Cause.** Before it was emptied, the first had restarted out of its fellow's reach, and only the learner heard of that run. A proof does not ask the learner,
so the rebuilt replica took a lower incarnation. The learner's next pull showed it the higher one, which it lacked.
**Fix.** A node that is no source takes incarnations only from proven replicas. A source knows each of those, and so the next proof rises above them.
**Cost.** None.
**Test.** `TestARunThatOnlyALearnerSawRefutesNoRepair` in `internal/replication/replica/late_test.go`.
