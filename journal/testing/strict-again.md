# Make weakened tests strict again

**Decision.** A test that was eased when it failed gets its strictness back, and the system is fixed. An audit of the commits from 76fe31c to 30189e7e found these.

## Tests that asked for less

| test | at first | eased to | now |
| --- | --- | --- | --- |
| `TestHandOver` | no restart before the last searches | every replica restarted | as at first. [Downloads are checked](../bugs/fixed/bug-garbled-download-fails-a-later-search.md) |
| `TestAGatewayThatIsOutRefusesOnlyWhileThatHelps` | serves 100 ms after a cut | 300 ms | as at first. [The gateway was fixed](../bugs/fixed/bug-healed-gateway-goes-by-old-echoes.md) |
| `TestTheTimesOfARealClockCannotRecur` | 190 of 200 | 180, with a harder case added | 190. The added case alone needs 188, since [a doubt must not drop a line](../bugs/undecidable/bug-precise-retry-is-stored-twice.md) |
| `TestPipelinesAgreeWithTheNaiveEvaluator` | 250, 150 and 16 questions | 120, 80 and 10 | as at first |
| `TestAnArchiveInSeaweedFS` | exactly one winner in each of 50 races | at most one, in 20 | exactly one. A writer [tries again after the store's 500](../bugs/fixed/bug-seaweedfs-race-has-no-winner.md) |
| `TestARareIDIsFoundInFewRequests` | 30 requests | 60, with twice the trial | the cap follows from the trial's size, and the real trial has a test of its own |
| `TestAPipeIsStoredOnceThroughKills`, for gzip | every line through four kills | the lines before one kill, and exit 1 | as strict as it was. The next run [goes on if the writers have stayed](../bugs/fixed/bug-ship-refuses-same-writers-gzip.md) |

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
| `TestAFloodWithAZoneDownIsServedWholeOrRefusedAtOnce` | [Overload gave partial answers](../bugs/fixed/bug-overload-answers-partial.md) | It allows none, where it allowed one in 1,000 |
| the simulation, with fresh seeds | [A lone newer confirmation](../bugs/fixed/bug-lone-newer-confirmation-blocks-a-write.md) | fixed |
| `TestHandOver` | as above | fixed |
| `pause-builders`, the second checker and `BenchmarkZoneOutage` | [Lack of processors](crowded-runs.md) | unchanged |
| `TestPlantedBugsAreCaught/skipped-barrier` | [Its scene rests on chance](../bugs/fixed/bug-planted-bug-is-missed-by-chance.md) | At 12 catches in 16 scenes, 12 tries all miss once in 16 million runs |
| `TestMoreValuesThanFitInMemoryAreRanked` | [A starved shard](../bugs/fixed/bug-many-groups-are-partial.md) | It stays on a fake clock, since it checks values and not speed |
| `TestHurtDisk` | [It damaged an unlisted segment, or overlapped two faults](../bugs/fixed/bug-hurt-disk-test-overlaps-two-faults.md) | fixed, with its first pauses back |
| `TestOnlyHalfSentRequestsAreClosedForMemory` | Its flood outlasted the 10 s timeout for bodies. Run alone, it also left net/http in a sleep of 500 ms, which passed for a leak | It runs on a fake clock, and the check for leaks passes over that one sleep |
| `TestContextKeepsTheDeadlineBesideAStalledShard` | Its mock gateway answered at each deadline, so a pause of 1 s rightly made it silent. Pausing it failed 8 runs of 20 | The waiting is checked on a fake clock. A second test checks each timeout that the program sends, with a mock that answers at once |
| `TestALoneReplicasLinesStillShowAfterAnElection` | Its set-up restarted the survivor, to fill it. On a crowded machine control dropped that node meanwhile, so no member was left: 4 runs of 123. Waiting for a healthy status still failed 2 of 55, with the drop on its way to etcd | It waits for the survivor's lines, with no restart. So does the test beside it |
| `TestTwoOldDisksAreNoticed`, with control paused | A starved gateway rightly refused a search for want of a lease, where the test wanted a partial answer | A refused search is repeated. Three must still be partial, and none complete |
| `TestTwoOldDisksAreNoticed` | **Not known.** Under the race detector, a control member once died of a signal as it started, and its log was not kept | Hundreds more clusters started soundly. A failed test now prints the start of any crash |
| `TestTwoOldDisksWaitForTheOnlyGatewayThatCanTell` | [A greeting was skipped](../bugs/fixed/bug-greeting-is-skipped.md) | fixed |
| `TestExactlyOnceThroughKills` | **Not known.** It failed once | It passed 40 more runs, three at a time on one core |

## Four that a later review still found eased

| test | eased to | now |
| --- | --- | --- |
| Three tests of interrupted backups | Files in memory, so that no replica moved | They stay so, since they stop one shard's nodes and must spare the other's. `TestABackupResumesAfterEveryReplicaHasMoved` runs on disks. A proxy interrupts it in the middle of a shard, and all three nodes are then replaced |
| `findOrder`, in the archive's tests | It waits until rewrites stop | It still waits, since it counts requests. One new test holds a download while a delete rewrites the segment, and requires the word to try again. Another requires a complete answer though six reads in turn meet a rewrite |
| `TestTwoOldDisksAreNoticed` | Refused searches were repeated | No refusal is allowed. The gateway had to refuse because the range was relative and it had heard too few clocks, so the range is now fixed |
| `TestTheTimesOfARealClockCannotRecur` | 188 of 200 for one case, which was what its seed gave | Each case has a rate, and up to 20,000 requests. Ten bars are at 96 to 99%, where all were at 95% |

**The clock's test hid a second lucky case.** Over 200,000 requests, five lines a millisecond apart pass 94.9% of the time. A shipper that dates 30 lines as it reads them passes 94.0%, and had met its bar of 95% only by its seed.
Their bars are 94 and 93%, which is over five standard errors below. The measure was not eased to reach 95%, since each step that way risks dropping another sender's lines.

**A wrong guess.** The test of retried searches first let three reads meet a rewrite, one for each replica. A planted bug, in which a node offers a partial answer instead, passed that. The gateway takes up the offer only at its fourth try.

**Expected failures.** `known.Bug` passed whether or not its bug showed, so a fixed bug could keep a test that guarded nothing. It now fails once its body passes. Three tests use `known.IntermittentBug`, which does not: one rests on chance, and two on the timing of real processes.

## The second reading of release 0.4.0

Every test that was changed or removed since 7ca0bd1d was read by someone who had not changed it. No restored test found a fault in the product.

**Weakened, and made strict again**

| test | what it had lost | now |
| --- | --- | --- |
| The simulation's named seeds | Four in 19 were given sums, which replace most searches and change every later draw. One of those, 9127000532, was kept because it had found a bug | Such a seed runs both with sums and without |
| "A slow node is replaced", in the simulation | It might stay whenever no substitute was left | It may stay only if the shard has also gained a zone, which was the reason for the change. The seed that had failed, 21383 with receipts, passes that |
| `TestFieldsThatAnUpgradeAddsChangeNoID` | Deleted with the old readings. Nothing then showed that the new ones keep a keyed request's IDs | It compares 13 kinds of line that are read anew, in several batches each, with the IDs that 0.3.3 gave |
| `TestARedatedLineAmidManyChunksCostsNoLine` | Deleted. Such a retry may now repeat, but it must still lose nothing | A request with a line that is dated or split otherwise shares no ID with its first try |
| The tests of lost cold segments | They pass over the segments of receipts, so no test lost one | A new test removes them all. Answers are complete, a flush uploads them again, and a retry across a change is stored once |
| A tenant's retry after a backup of version 3 | The step was removed | It repeats, as the changelog says, and exactly once |
| `TestAnIndexNameMayHaveAnEscapedSlash` | The status 201, and the name in the reply | Both are back |
| `TestTheDatasetStageAwaitsEveryNodesUpgrade` | Deleted with its gate, though it was the only test of datasets' names in subqueries | That half is back |

**Behaviour that was meant to change**

| tests | the change |
| --- | --- |
| Retries by another alias or role, of requests from before the upgrade, and of lines that a rule had dropped | [Receipts](../ingest/retry-receipts.md) define these as other requests |
| Retries beside a missing shard, in two tests | They may get 503. Both tests require that the retries are stored once when the shard returns |
| The history of settings, earlier divisions, marks of senders, and cluster versions 3 and 4 | Those mechanisms are gone. The two tests that had required a loss now require the lines |
| Four tests of retries across a change in how rules read a line | No old reading is kept, so such a retry can repeat at this upgrade. The fault model has that row |
| `ship`: rotation into tar, a tar that is made again, wrapped lists, mentioned dates, trimmed and refetched logs, a neighbour of an empty log | [`ship` guesses less](../ingest/ship-guesses-less.md). The new tests require the exact lines, the notice and the exit status |
| Second values, levels, `--field`, and arrays under a masked key | [One order of precedence](../ingest/precedence.md), and [rules that fail safe](../ingest/rules-fail-safe.md). A drop by a far field of a piece is no longer expected, and keeping the piece is |
| Unknown parameters, a delete with no range, and `recover` during an upgrade | These are refused, accepted and refused |
| Gates of cluster versions below 5, and commands of earlier releases | The versions have a floor, and those gates are gone. The model of settings kept the stricter of its two rules |
| Live's notices that it began late | [Live rewinds](../interfaces/live-rewinds.md). The new tests require every line, where a gap would do |

**As strict, or stricter**

| tests | why |
| --- | --- |
| The fault tool's judge and scenes | They only add: statistics, a role's retries, and a dataset's removal. The final reading still has every page and count |
| The upgrade tests | They store 45 s of lines in place of 2 minutes, and no longer wait to see a conversion under way. But they used to skip, and now run on each format's program and require that no old segment is left |
| The simulation's judge | A partial count's buckets may fall short of its total only in the new histories with small credits, and never below the lines that are owed |
| The gateway's tests of the archive, and one of hints | Their directory is in memory, and one search has a minute. They check content, and no assertion changed |
| The object store's | Their fake now keeps objects, and still refuses an upload of unknown length |
| The order of a long message's members | Members of objects in arrays are now visited twice. Their spans are sorted and joined, and each must still lie at its offset |
| The limits on `field` and `prefix` | They call the check itself, which the same test still reaches over HTTP with `by` |
