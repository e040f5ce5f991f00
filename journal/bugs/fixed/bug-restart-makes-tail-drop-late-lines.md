# After all of a shard's replicas restart, a tail leaves out late lines that it had not read

State: fixed

**Found by** an independent tester of tails. The second and third forms were found by an independent tester of the first fix.

**How it showed.** Each form announced a gap, and repeated nothing.

- A tail had shown 3,000 batches. While its reader was away, 100 requests dated among those were saved, and each node was restarted in turn. The tail showed none of the 100.
- A tail followed a backfill of 500 requests a second through three quick rolling restarts, and left out 13 to 28% of it.
- When one node then came back empty, the tail showed only 72 to 167 of 200 new late lines after 45 s of health.

**Cause.** A replica's milestones, which say by which position it held a prefix of any log, were only in memory. After a start it doubted all that its log had, since a repair might have moved it.
Nothing settled for 8 s, so the cursor forgot batches under old incarnations of several logs, and each replica knew only its own. No peer ever learned that it held the last batches of a run that had ended.

**Fix.**

- The replica's record keeps where its last repair ended, and up to 8 milestones. A loss clears both, as it did in memory.
- A listing says which prefixes of the sender's last two runs it covers, back to its last repair.
- A flood spares only those batches of a log that the tail has left which the present log is not known to hold. It spared the oldest, and so forgot the very ones that no peer had pulled.
- A cursor places forgotten batches in up to 9 logs of a shard, and not 4.

On real processes, a tail showed all of 11,417 lines through six rolling restarts with no pause, and every line in the third form. A run of 120 s under mixed faults left out 2 of 215,063 tailed lines, under a gap.
At 7ce2b20 the same seed left out 15,559 of 218,603 in 75 s. Neither had a repeat or a silent skip.

**What failed or was guessed wrong.** The first fix trusted a log that still had every position of the prefix. That helps only until a retention or a repair makes a hole, and remains for a record with no milestones.
With stored milestones, batches at first settled under the incarnation that had just begun. Peers knew that one only from that moment, so one run still left out 6 lines. They now settle under the incarnation of the milestone.

**Cost.** The record gains fields 26 and 27, about 1 KB, and a listing a field 31. Earlier releases skip them, so a restart from or to one of those behaves as before. No save is added.
A reply to a tail that is behind is up to 200 bytes longer.
In three alternating runs on a 32-core AMD EPYC, `BenchmarkBarrier` took 13.2, 14.2 and 15.1 µs before, and 14.0, 15.8 and 14.2 µs after.

**Test.** `TestEveryReplicaPlacesEveryLogAfterRollingRestarts`, `TestARestartPutsNoPositionInDoubt`, `TestARepairIsRememberedAcrossARestart` and `TestWhatSettlesJustAfterARestartIsLongKnownToPeers`
in `internal/replication/replica`. `TestLateLinesAreShownAfterARestart` and `TestADeathInAFloodLeavesNoLastingDoubt` in `internal/read/explore`.
