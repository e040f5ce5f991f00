# Hedges that cannot win, and slow machines

**Decision.** Each shard has an account at each gateway. A hedge is charged to it, a hedge that wins is refunded, and every
8 rounds pay for one that loses. Nodes are ranked by how their replies compare with their searches' medians, as a ratio.
`status` names a shard that stays far behind for 10 s.

## The problem

The hedge budget was fleet-wide, so three slow shards in 600 could spend it all on themselves. On 600 machines each search sent
such shards 3 to 6 attempts, and the group never worked off its backlog. The last attempts before a deadline were free, and added more.

## The options

These are from the model (`go test ./internal/read/scatter -run '^$' -bench Hedging -benchtime 1x`), one run each with a fresh seed.
A p99 there varies by about a fifth. The group is 3 nodes of 150. "At its limit" made them 8 times slower, so 80% busy; the committed scenario has 7.

| | before | absolute lateness, with the account | the account alone | **with the ratio** |
| --- | --- | --- | --- | --- |
| group stalls 600 ms: attempts a shard | 3.03 | 1.03 | 1.13 | 1.13 |
| group stalls 10 s: attempts a shard | 5.21 | 1.13 | not run | under 1.25, by the test |
| group at its limit: attempts, complete, p50 ms | 2.73, 80%, 433 | 1.13, 92%, 376 | 1.18, 98%, 54 | 1.19, 98%, 59 |
| 4 of 120 machines 5 times slower: p99 ms | 535 | 1,089 | 526 | 379; 291 on the test's seed |
| 600 deep shards, no fault: p99 ms | 231 | 561 | 200 | 191 |
| 70% busy: complete, p50 ms | 100%, 45 | 66%, 342 | 100%, 49 | 100%, 37 |

**Absolute lateness was our first design, and was much worse than nothing.** It averaged the milliseconds by which a node trailed
the median, moved a shard off a node that was 10 ms behind, and made a hedge wait for twice its target's lateness. But one costly job
makes every slightly slow machine tens of milliseconds late. Their shards moved, which doubled other nodes' work, which made those late.
It was not committed. A ratio does not grow with the job's cost, and work now moves only off a node that is twice as slow, which is what
its new home will be. A threshold of 2.8 times gave 403 to 495 ms on the slow machines. Waiting on the target's lateness gave 1.03
attempts against 1.13, which did not pay for a second rule.

Hedging once 97% of shards were heard, not 98%, changed nothing that the model could show.

On 9 real processes, with one group at `--stall 1:600ms`, a shard got 1.14 attempts over 464 counts.

On a busy machine that test sometimes gave 1.27 to 1.36. We first blamed hedges that win by chance, but only 0 to 7 did in 160 counts.
Its eight callers asked the same question, so [equal calls](equal-calls.md) shared one run, and each reported that run's hedges as its own.
With a query for each caller, twelve runs on a starved machine gave 1.16 to 1.20. Hedges that lost were an eighth of the counts and about five more, as the account allows.

## Limits of the rule

- A win refunds only the winner. Refunding the round's other hedges would let chance wins in an overloaded group pay for themselves. This was only reasoned.
- The later attempts of a round may overdraw the account further than hedges may, since they decide whether the shard is missing.
- A silent node that serves most of a small cluster's shards used to pass for overload. A search that waits on only a few nodes now always counts as stuck.
- Slowness is forgotten 8 s after its last sample, and a debt 5 s after its last hedge. A returning node was passed over for 15 s, to warm a cache that
  the present engine does not have. That is now 3 s.
- Control does not move a slow group's shards. The cause may be the shard's own data, which would move with it.
- The account at first withheld even the last chance. The simulation (seed 3213071379 at 73a99cf) then found one paused node making a search partial, with two good
  replicas unasked, because a spell of refusals had left a debt. The last chance now ignores the debt when the awaited nodes are silent and the other is not.
