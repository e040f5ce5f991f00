# Run every package under the race detector, real processes included

**Decision.** `.ci/race` runs `go test -race ./...`, and `clustertest` builds the program with the detector whenever the test has it.
A test skips only if it measures memory, or is a long run of a model. The longest random tests make an eighth of their trials.

## The problem

The script ran six packages and 15 named tests. The storage engine, the node's scheduler, relays and admission were then
rewritten, and nobody added their new tests to the list. No real process ever ran under the detector.

## Options

All times are from a 32-core machine that had 100 to 200 runnable threads, so they are rough.

| option | result |
| --- | --- |
| Keep the list | Under a minute, but it had already gone stale |
| Every test, unchanged | `segment` passed a 6-minute limit, and the hedging model was stopped after 220 CPU-seconds. Members under a memory cap died, since the detector's own memory counts |
| Every package, but no real process | Only reasoned about. It leaves out control, the agent and all wiring, where goroutines meet most |
| Every package, with two reasons to skip and fewer trials (c348bb5) | Passes in 5 min 36 s and 3,000 CPU-seconds. Its longest test is `TestBackUpAndRestore`, at 242 s |

I expected real processes to miss their deadlines when 10 times slower. None of control's tests did.

## What it found

No data race. That includes two runs of the load tool against members built with the detector, with stalls, a pause, a kill,
a flood and a slow reader. One had 33 nodes, enough for relays. The other had 3 nodes, and refused 55% of its jobs as busy.
None of their 8,388 answers was wrong.

The crowded runs did show five kinds of test that depended on speed. In each, the product did what its docs say.

| test | cause | change |
| --- | --- | --- |
| `TestPlantedFaultsAreCaught` | The run ended before its one export did, so nothing was checked | The run doubles in length while no answer has been checked |
| Two tests of backups | A write was refused as busy | They retry under the same key |
| `TestPartialExportResumesInOrderWithEachLineOnce` | A hedge counted as the second round, and got the planted failure | Rounds are told apart by their first key |
| `TestOverviewEqualsTheSeparateCalls` | A starved node put a part off to a second round | The first answer must still be right. The test then asks until an answer takes one round |
| `TestDeadNodesAndRefusalsFailOver` | After a slow first search, the gateway asked only the healthy node | The faults go to the first two nodes asked. The test repeats, checking each answer, until one has failed over |

The single failure of [`TestExactlyOnceThroughKills`](../ingest/ship-files-and-copies.md) did not return in 135 more runs. Its cause is still unknown.
