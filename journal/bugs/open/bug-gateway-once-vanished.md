# A gateway once vanished, about when the settings first changed

State: not reproduced

**Found by** one run in nine of `TestPlantedBugsAreCaught/no-receipt` at db382108, with seed 657881417, on a machine whose load was about 150. No logs were kept.

**How it showed.** The cluster formed and served. From 2.022 s on, the first gateway refused connections, and the run was stuck for 90 s with no fault made.
The second gateway went on answering. The planted bug only skips the search for a receipt, and has no evident way to end a process.

**What the output proves.** The first guess, a cluster that did not form, was wrong: load begins only once the cluster is whole.
A replay of the seed sends the same batches at the same times, 19 ms later. By that replay, the gateway last saved a batch at 1.89 s, so it stopped listening within the next 130 ms.
The scene's first `apply`, which goes through that gateway, falls in those 130 ms. So might the first write to the new dataset, and the gateway's second reading of the nodes' clocks.
The run stayed stuck because the director's commands use only the first gateway, and it restarts members only while it waits for a recovery.

**What was tried.** 353 fresh clusters of that commit went through the scene's first change and its first writes and reads, and then through 2 or 40 more changes, or, in a few, only through the same moment with no change.
Of those, 279 ran the build with the planted bug, on one to eight busy cores, and 74 ran with the race detector. More than half had the seed. No member exited, and no panic or race was logged.
Reading the gateway's code that runs outside requests then (surveys, marks, heartbeats, clocks, admission, connections) showed no crash. The kernel had killed nothing for lack of memory.

**What still fits.**
- A rare crash of the gateway. The timing speaks for this, since 130 ms is under 1% of a run.
- A signal that was meant for another process. The machine reused its 32,768 process IDs about every 75 s. `tools/load/pinned` did kill the ID of a dead node again at its end, and no longer does. Nothing shows that it ran at that time.

**If it happens again,** the run names the exit status or the signal, and the test prints the members' logs. The fault tool used to record an exit only during a recovery, so this run does not even show whether the process had ended.
`TestACrashIsReportedThoughNoRecoveryFollows` covers that.
