# After one recovery, every later replica needed the store before it answered

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The store was down, and three disks were replaced in turn. `status --wait` passed each time, and a count of hot lines was then partial.

**Cause.** Each replica had to take in the archive itself, and a shard's health overlooked that.

**Fix.** A listing says that its sender has recovered, and a replica that has copied all of that log has too. A shard with a recovering replica is not healthy.

**Cost.** None.

**Test.** `TestANewReplicaTakesARecoveryFromItsFellows`.
