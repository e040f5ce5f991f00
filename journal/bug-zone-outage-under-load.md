# With a zone down, a busy cluster gives partial answers

State: open

**Found by** a run on 600 machines.

**How it showed.** On 600 one-core machines, 90% of jobs were complete with a zone cut off, 93% with its power off, and 70% with the controller's zone
cut off. An earlier build had completed about half. On 30 machines with plain lines, all were complete.

**Cause.** Two replicas take the work of three, and the slowest pair becomes [an overloaded group](bug-overload-answers-partial.md). One gateway's
machine was also faulty in that run.

**What a fix needs.** Refusing the excess, or cheaper searches. In the model, a fleet under about 40% of its capacity loses a zone with every answer
complete.

**What failed or was guessed wrong.** [Three causes of the earlier collapse](fleet-overload.md) were removed. The model's test of a cut failed at half
of the capacity, and its load was lowered to 0.4. This test has the load that failed.

**Test.** `TestAFleetAtHalfItsCapacitySurvivesAZoneCut` in `internal/read/serve`.
