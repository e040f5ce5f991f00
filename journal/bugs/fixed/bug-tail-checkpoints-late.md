# A tail's checkpoints come 1.4 s apart

State: fixed

**Found by** an independent tester of the core.

**How it showed.** When a shard stalled, two checkpoints were over a second apart.

**Cause.** A checkpoint came only at the end of a round, and a round of up to 0.9 s could follow half a second of quiet.

**Fix.** After 850 ms the gateway sends the lines that it has, and a checkpoint, even in the middle of a round.

**Cost.** None.

**Test.** `TestCheckpointsComeEverySecondWheneverAShardStalls` in `internal/read/explore/checkpoints_test.go`.
