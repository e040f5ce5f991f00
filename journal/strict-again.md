# Make weakened tests strict again

**Decision.** A test that was eased when it failed gets its strictness back, and the system is fixed. An audit of the commits from 76fe31c to 30189e7e found these.

## Tests that asked for less

| test | at first | eased to | now |
| --- | --- | --- | --- |
| `TestHandOver` | no restart before the last searches | every replica restarted | as at first. [Downloads are checked](bug-garbled-download-fails-a-later-search.md) |
| `TestAGatewayThatIsOutRefusesOnlyWhileThatHelps` | serves 100 ms after a cut | 300 ms | as at first. [The gateway was fixed](bug-healed-gateway-goes-by-old-echoes.md) |
| `TestTheTimesOfARealClockCannotRecur` | 190 of 200 | 180, with a harder case added | 190. The added case alone needs 188, since [a doubt must not drop a line](bug-precise-retry-is-stored-twice.md) |
| `TestPipelinesAgreeWithTheNaiveEvaluator` | 250, 150 and 16 questions | 120, 80 and 10 | as at first |
| `TestAnArchiveInSeaweedFS` | exactly one winner in each of 50 races | at most one, in 20 | exactly one. A writer [tries again after the store's 500](bug-seaweedfs-race-has-no-winner.md) |
| `TestARareIDIsFoundInFewRequests` | 30 requests | 60, with twice the trial | the cap follows from the trial's size, and the real trial has a test of its own |
| `TestAPipeIsStoredOnceThroughKills`, for gzip | every line through four kills | the lines before one kill, and exit 1 | as strict as it was. The next run [goes on if the writers have stayed](bug-ship-refuses-same-writers-gzip.md) |

## Doubtful changes

| test | the doubt | now |
| --- | --- | --- |
| `TestADiskThatIsPutBackAfterARestoreDoublesNoCount`, and its twin | Counts were checked only after a wait | No dataset's count may be too high at any look during the wait |
| `TestTailsShareRequestsAndKeepTheirOwnPace` | It has one processor under the race detector, which had crashed | Unchanged. The detector of Go 1.26.8 also crashes with none of our code: 20 goroutines in a `synctest` bubble select on `time.After(0)`, and it ends with `CHECK failed: tsan_rtl.cpp:346`. The first trace was not kept |
| `pause-builders` | A failed seed was run again alone | [Reproduced and traced](crowded-runs.md) |
| Tests of bugs that became undecidable | They now check how the system fails | Unchanged. They are rows of the fault model, and do not count as fixed |
| The second checker's two excuses | The tail's cause is inferred | Unchanged. That checker is no part of the project |

## Flaky tests

| test | cause | now |
| --- | --- | --- |
| `TestAnEndlessListIsCutByTheDeadline` | Its 50 ms were real time, so a pause before admission rightly made the call busy. Pausing the process showed that five times | It runs on a fake clock, and must also end between 45 and 50 ms |
| `TestAFloodWithAZoneDownIsServedWholeOrRefusedAtOnce` | [Overload gave partial answers](bug-overload-answers-partial.md) | It allows none, where it allowed one in 1,000 |
| the simulation, with fresh seeds | [A lone newer confirmation](bug-lone-newer-confirmation-blocks-a-write.md) | fixed |
| `TestHandOver` | as above | fixed |
| `pause-builders`, the second checker and `BenchmarkZoneOutage` | [Lack of processors](crowded-runs.md) | unchanged |
| `TestPlantedBugsAreCaught/skipped-barrier` | [Its scene rests on chance](bug-planted-bug-is-missed-by-chance.md) | At 12 catches in 16 scenes, 12 tries all miss once in 16 million runs |
| `TestMoreValuesThanFitInMemoryAreRanked` | [A starved shard](bug-many-groups-are-partial.md) | It stays on a fake clock, since it checks values and not speed |
| `TestHurtDisk` | [It damaged an unlisted segment, or overlapped two faults](bug-hurt-disk-test-overlaps-two-faults.md) | fixed, with its first pauses back |
| `TestOnlyHalfSentRequestsAreClosedForMemory` | Its flood outlasted the 10 s timeout for bodies. Run alone, it also left net/http in a sleep of 500 ms, which passed for a leak | It runs on a fake clock, and the check for leaks passes over that one sleep |
| `TestContextKeepsTheDeadlineBesideAStalledShard` | Its mock gateway answered at each deadline, so a pause of 1 s rightly made it silent. Pausing it failed 8 runs of 20 | The waiting is checked on a fake clock. A second test checks each timeout that the program sends, with a mock that answers at once |
| `TestALoneReplicasLinesStillShowAfterAnElection` | Its set-up restarted the survivor, to fill it. On a crowded machine control dropped that node meanwhile, so no member was left: 4 runs of 123. Waiting for a healthy status still failed 2 of 55, with the drop on its way to etcd | It waits for the survivor's lines, with no restart. So does the test beside it |
| `TestTwoOldDisksAreNoticed`, with control paused | A starved gateway rightly refused a search for want of a lease, where the test wanted a partial answer | A refused search is repeated. Three must still be partial, and none complete |
| `TestTwoOldDisksAreNoticed` | **Not known.** Under the race detector, a control member once died of a signal as it started, and its log was not kept | Hundreds more clusters started soundly. A failed test now prints the start of any crash |
| `TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell` | [A greeting was skipped](bug-greeting-is-skipped.md) | fixed |
| `TestExactlyOnceThroughKills` | **Not known.** It failed once | It passed 40 more runs, three at a time on one core |
