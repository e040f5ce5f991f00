# Answering with a zone down and one more node away

**Decision.** A shard that shrinks to two members gets an *arbiter*: a third node that keeps the pair's incarnations and marks in memory, and no lines.
A member that cannot reach the other asks the arbiter whether it has been replaced, and if not, answers in full. Writes go to other shards meanwhile.

The design came first, and its times are estimates from the code's constants. [As built](#as-built) says what changed, and what was measured.

## The problem

With a zone down, every shard is a pair, and used to answer only while both members did. Every search asks every shard. On 18 nodes, a pause of 5 s made about 4 s of jobs partial,
and a node that was dead for 60 s made 59 s of them partial. With nodes paused for 1% of the time, the p99 went from as little as 35 ms to 455 ms.
The goal is 99.9% complete, a p99 of 400 ms, and acknowledgements within 300 ms, at 600 nodes.

Call the pair A and B, and the dropped member C. Each of A and B holds every saved batch, since a pair saves nothing without both. So B lacks no lines, only [proof](../bugs/open/bug-pair-needs-both.md) of three things:

- No second process has taken its place beside A. That happens when a machine is given up for dead, and its node is started elsewhere.
- Control has not given A another partner, by undoing the shrink or by adding a member.
- B itself has not gone back, with its disk or its memory.

## The rivals

In these tables, *today* is the protocol without arbiters.

| design | how B knows | what a successor of B must do before it confirms |
| --- | --- | --- |
| **lease** | The map names B's run, and the gateway that asks has its standing | have control name it, and outwait the gateways that have an earlier map |
| **arbiter** | It asks a third node, W, in each barrier | register with W |
| **early third** | It passes an ordinary barrier with a new member, which is *hollow* until it has copied the history | prove itself from both peers, as today |

An arbiter is what other systems call a witness. Here that word already means anybody who has marks against a rollback.

These were only reasoned about:

| design | why not |
| --- | --- |
| A lease from the other member | It runs out when that member dies. A long one holds up the writes after each reboot for as long |
| A lease from control, renewed by heartbeats | It ends 2 s after control does. The lease in the map is the same idea, and outlives control |
| An arbiter that confirms every write | Writes would need three nodes out of three, so the arbiter's pause would stop them |
| An arbiter that is a member, and part of every proof | Its death and a reboot would strand a pair that works today. The early third has that fault |
| Two arbiters for every shard, at all times | It would close the first seconds after the zone's loss. But while three members write, B may lack a batch, so every write would have to reach an arbiter first |
| Control drops the absent half of a pair | One old disk then gives a wrong answer, as [before](deferred-commit.md#options). An arbiter does not help, since proofs do not ask it |

## The model

`internal/replication/replica/model/pair_*_test.go` explores every order of events for one shard and one batch, with the real `replica.Quorum`.

```sh
go test ./internal/replication/replica/model -v -run 'PairDesigns|Scenes|Arbiter'     # 15 s of one core
go test ./internal/replication/replica/model -v -run 'PairDesigns|Arbiter' -long -timeout 1h
```

- Any step may be put off for ever. That covers pauses, cuts, deaths, lost messages and control being down.
- A *restart* loses nothing on disk, and comes with or without a receipt. A *mishap* is an empty disk, an old disk, or a second process, on an empty disk or a copy. Both processes can then do everything.
- A gateway may have any earlier map, until control has outwaited it. No clock is read. The one assumption is today's: a lease has run out by the time that a longer wait has.
- A proof is one step, and takes an incarnation above all earlier ones. The main model checks that part.

It leaves out full disks, log positions, expiry, and a control that has lost its state or gone back. [The simulation](#the-simulation) covers all but the last.

A *term* is the time in which a pair's members may answer alone. It ends in two steps. The *dismissal* tells them to stop, and comes with any change of members. The *release* follows once neither can still do so.

None of these sizes has a wrong answer. With *delays*, the gateway keeps a confirmation while anything else happens.

| control's changes | restarts | mishaps | states: lease | arbiter |
| --- | --- | --- | --- | --- |
| begins a term, and brings a delete | 4 | 1 | 14.7M | 13.7M |
| begins one, dismisses, releases | 2 | 1 | 1.4M | 3.1M |
| the same, with delays | 1 | 1 | 1.5M | 3.2M |
| the same, without | 0 | 2 empty disks | 15,000 | 21,000 |
| the same, and begins another | 2 | 1 | | 5.4M |
| begins one, adds a member, releases | 1 | 1 | 1.9M | 4.1M |
| shrinks and begins one, commits | 1 | 1 | 1.1M | 1.2M |
| the same | 2 | 1 | | 15.8M |
| shrinks and begins one, restores C, releases | 1 | 1 | 2.8M | 8.0M |
| the same, with delays | 0 | 1 | 0.6M | 0.9M |
| begins one, and an operator gives up an A that still runs | 3 | 0 | 0.6M | 1.0M |

The early third has none in 6.6M states, with three restarts, a mishap and delays. Nor has it in 8.2M, with two restarts and a mishap, while control goes on to drop A.

### What each rule prevents

Each removal gives a wrong answer, and the same size with the rule gives none. Lower case is a second process. The steps are the arbiter's where both designs have the rule.

| rule, for the lease and the arbiter | without it | steps |
| --- | --- | --- |
| A member answers alone only once it has caught up with the other | A and C save a batch just before the shrink | 5 |
| It catches up again in each term | b takes over between two terms, and so never registers | 14 |
| A later run answers alone only if it has the receipt | B restarts on an old disk | 7 |
| A run that is proven during a term confirms only once it is *cleared* | A and b save a batch, and B answers | 8 |
| A member from outside the pair confirms only after the release | Control restores C. A and C save a batch, and B, which is cut off, answers. It takes no fault | 9 |
| A member that knows of the dismissal does not answer alone | After the release, b has nobody to register with | 12 |
| A release waits for both members' reports, or else outwaits the gateways | the same, with a B that has not heard | 11 |
| Only a cleared run's report counts | b reports, though W still vouches for B | 15 |
| That run has pulled from the other member since the dismissal | B reports though b has replaced it, and then reboots and saves | 16 |
| A member does not answer alone for a gateway that has a later epoch | Outwaiting the gateways then stops nothing | 12 |
| A gateway's clocks run while it is paused | the same. This is an assumption, and not code | 12 |

| rule, for the arbiter | without it | steps |
| --- | --- | --- |
| It refuses a run that has been replaced | A and b save a batch, and B answers | 10 |
| It vouches for a member only once it has polled the *other* | b registers, W restarts, and B tells W that B is the latest | 11 |
| It polls again after a restart | the same, with W on what it stored | 11 |
| Only a proven member's reply counts | the same, with an A that has been emptied | 13 |
| A run registers only once it is proven and has caught up | B registers, b is proven, and B is proven after b | 10 |
| A member asks under the run in which it caught up | B restarts and proves itself from the stale C by its receipt. Its new incarnation is above b's | 16 |
| It shows a member its marks | B is put back with its memory | 8 |

| rule, for one of the others | without it | steps |
| --- | --- | --- |
| lease: a successor is cleared only once the gateways are outwaited | a stale gateway asks B | 11 |
| lease: control never names an earlier run | B reports after b has been cleared | 12 |
| lease: control clears the run that it named, and not a later one with its receipt | B restarts, proves itself after b, and passes for the named run | 14 |
| early third: a hollow member answers no search | it lacks the history | 4 |
| early third: it skips only what both others hold | A has an unsaved copy from before. A and C save the retry, and C's successor takes it for history | 7 |
| early third: no shrink commits while a member is hollow | B is then the only holder, and is emptied | 11 |

### Where they end

Today's pair trusts nobody else, so it survives two faults that a shard of three does not. A pair with an arbiter is like a shard of three. `TestWherePairDesignsEnd` shows both.

| fault | today's pair | today's three | lease | arbiter | early third |
| --- | --- | --- | --- | --- | --- |
| B is put back with its memory, A is away, and nobody in reach has seen B's later state | missing | wrong | wrong | wrong | wrong |
| B and the third node each have a second process | safe | wrong | safe | wrong | wrong |

The first is the fault model's [restored node](../bugs/undecidable/bug-answer-before-evidence.md), and no design can tell it from a B that is sound. It loses no line. An arbiter narrows it to the case in which
the gateway's marks never reached the arbiter, just as a third member does by its copy. The lease has nobody to show marks to.

### Scenes

`TestScenesOfAPair` plays these in the same model. A node that *goes* may be paused, cut off or dead, for any time: no design has anything that runs out. It is the same for a zone that is killed or cut off.
The *helper* is the arbiter or the early third. **Home** means complete answers, and writes that stay on the shard. **Diverted** means complete answers, and writes that go to other shards. A partial shard's writes are diverted too.

| after the zone's loss | today | lease | arbiter | early third |
| --- | --- | --- | --- | --- |
| A goes before control has acted, or control has been down since | partial | partial | partial | partial |
| A goes later, with control up or down | partial | diverted | diverted | home |
| and B's process restarts | partial | diverted | diverted | home |
| and B reboots, or is emptied | partial | partial | partial | partial |
| and the helper restarts | partial | diverted | partial | home |
| B is emptied, or the helper reboots, and later A goes | partial | diverted | diverted | home |
| A goes, and there is no third machine | partial | diverted | partial | partial |
| control is down, and the helper goes, or B's process restarts | home | home | home | home |
| control is down, and B reboots | home | **diverted** | home | home |
| and later A goes | partial | partial | diverted | home |
| control is down, the helper goes, and B's process restarts | home | home | **diverted** | home |
| control is down, the helper goes, and B reboots | home | **diverted** | **diverted** | **partial** |

The bold cells are worse than today. `TestScenesOfAnArbitersTerm` adds the deferred commit, a delete, the return of C while A is away, and the end of a term whose arbiter is dead.
`TestAnArbiterNeverStrandsAShard` shows that from every state after a bad disk, the shard answers and saves again, even if the arbiter never returns.

## Comparison

| | lease | arbiter | early third |
| --- | --- | --- | --- |
| cost with three members | none | none | none |
| a pair's search | no barrier at all | today's barrier, or one as cheap to W | today's |
| a pair's write | today's | one more small message, not awaited. No sync | a third copy and its sync: half as much ingest again on every survivor |
| control, for a zone of 2,000 nodes | one more round of maps, and one for each reboot | about 10 bytes a shard in the shrink's map, and one more epoch at the end. Nodes send 3 polls a second each | one more epoch at once, and a move back when the zone returns |
| helps from | the shrink and a second map: 5 s | the shrink: 4 s | the commit and an addition: 5 s, or 25 s while control is whole |
| rests on clocks | always | only to end a term whose members cannot report | never |
| worse than today | A reboot with control down stops the shard's writes. On three nodes that is all writes | So does any restart, but only if the arbiter is away too | A reboot beside a dead third strands the shard |
| new stored state | the named runs | two numbers in the replica's record | a log with a hole at its start |
| reaches into | map, gateway, replica | map, replica, one small new service | those of cursors, segment copies, retries, tails and the archive that take a member to hold everything |

Add an election to each time if the controller was in the zone. The shrink's last map was measured to arrive 3.4 to 4.1 s after a zone was killed, on 150 to 600 processes.

**The arbiter wins.** The lease is the simplest, the quickest, and the only one that helps three machines. But it breaks the promise that nodes can restart while control is down, and no rule mends that: a successor
cannot know whom control has named. The early third covers the most scenes, and alone keeps new lines on two more disks. But it loads the survivors in their worst hour, and changes what "member" means everywhere.
It may still be the right way to get back to three copies, and an arbiter does not stand in its way.

### Does it meet the goal?

| scene | estimate |
| --- | --- |
| one node is away, from 4 s after the zone's loss | complete, after one hedge: 12 ms at most for a barrier, or the scatter's usual delay |
| the node went over 4 s before the zone | complete too. Its own shrink began a term, with an arbiter in its own zone |
| it goes within 4 s of the zone, before or after | partial until it returns, as today |
| it goes just as a third member is added, whose proof needs both | the same. That is a fraction of a second for each shard |
| nodes spend 1% of the time in pauses of 500 ms | A shard waits only while two of A, B and W are paused, as a calm shard of three does. With 200 pairs, 6% of jobs meet that, and the p99 wait is 300 ms |
| acknowledgements | 100 ms for the first batches after a pause begins, and as usual after that. A keyed request can meet that twice, with its receipt |

Two risks are not the protocol's, and either could undo the gain:

- **B's load.** With groups of three, B alone serves three shards: twice its load with a zone down, and three times the calm one. That caps the whole fleet. With [six peers](six-peers.md) to a node, three nodes would each take half a shard more.
- **Diverted batches.** At one batch a second from each of 4,000 senders, a dead node's three shards divert 18,000 in 15 minutes. [Counts](../searching/diverted-counts.md) must ask the homes about each, and a gateway remembers 131,072.
  Until now those counts were partial anyway.

## Wrong guesses

- **The first arbiter came after the commit.** That passed, in up to 50 million states. But the commit is [deferred](deferred-commit.md) for 20 s while control is whole, and then for as long as a member is away. So the term now begins with the shrink.
  That took three more rules: catching up first, the outsider's wait, and asking under the run that caught up.
- **It had four rules about the arbiter's epoch.** Once a member had to catch up in each term, the model passed without them, and its arbiter now knows nothing of epochs.
- **The arbiter was to store positions.** A pair's member needs none, and whatever is stored can go back. Memory and a fresh poll are simpler and safer.
- **The lease passed to any run that had the receipt.** The model found the 14 steps above.
- **Three rules of the early third seemed needless.** The model let a hollow member fetch history in a barrier, which the design does not, and it had no unsaved copies.
- **One planted rule failed for the wrong reason, twice.** Its size allowed two bad disks, which fail with any rules. So the test now also requires each size to be safe with the rule.

## As built

[The specification](../../internal/replication/PROTOCOL.md#a-pair-and-its-arbiter) has the rules. None of the model's had to change.

| part | where, under `internal/` |
| --- | --- |
| the term and its transitions | `model/shardmap/shard_arbiter.go` |
| choosing, dismissing and outwaiting | `cluster/placement/arbiters.go`, `cluster/control/dismissals.go` |
| the arbiter, 200 lines with no I/O | `replication/arbiter`, driven by `server/node/arbiter.go` |
| catching up and registering; appeals | `replication/replica/arbitration.go`; `appeal.go` |
| the term in a search | `read/fanout/cut_off.go`, and `HasStanding` in `cluster/agent/standing.go` |
| diverting at once, and marks for the arbiter | `write/ingest/stall.go`, `arbiters.go` |

Every read that a gateway makes goes through one `send`, which names the term. So searches, counts, statistics, patterns, fields, context, tails, exports, alerts and Loki's queries all gain together.
The scatter needed no change: it hedges the three shards of a paused node at its usual delay, and starts at the other member once the node has been silent for 100 ms.

Backups and the archiver ask a node directly, and have no standing that control could outwait. They still need both members, and wait or fail as before. A first try's inquiry does too.

### Cost

Both ends in one process, with encoding, on a 2.8 GHz Xeon that other work shared. These are CPU times of 300,000 reads, old and new in turn, four times each.

| | a read | allocations |
| --- | --- | --- |
| a barrier, before | 12.9 to 16.4 µs | 50 |
| a barrier, after | 12.5 to 16.8 µs | 50 |
| an appeal, with the other member cut off (one run) | 8.4 µs | 28 |

A shard of three sends no new message and no new byte. A pair whose members both answer sends no appeal, and gets two polls a second.

### What building found

- **The term must be read after the standing.** The plan put it beside the other evidence, and left the standing to the summary, which accepts one that was regained during the search. That is right for a loss, since
  the summary then reads the new map too. For a term it is wrong: a paused gateway wakes, names an ended term to a member beyond a cut, gets the new map and its standing, and calls the answer complete.
  The model missed it, because its search is one step.
- **The wait for settings does not outwait a term.** The plan used `roster.awaitedBy`. But a node reports its outstanding leases only across a change of the common parts, which a dismissal is not.
  Control now waits a further lease after most nodes have saved the dismissal, or else for the gateways' standing, as a loss does.
- **Nobody checks the other member's marks in an appeal.** In a barrier, each end checks its own, and a batch is looked for only once its mark's run has ended. If A went back with its memory just before B caught up,
  and then went away, B would pass with a gateway's evidence in hand. So after an appeal a member looks for every batch that a mark names. That costs a map lookup for a recent batch.
- **One stale gateway could spoil another's search.** Searches that arrive together share a read, which may appeal only if all name the term. They are now grouped by term too.
- **`synced` does not mean "caught up with the other".** After `accept-loss` drops A, B is synced with nobody. Catching up asks for the pull from the other of the pair by name.
- **A poll carries the arbiter's marks too.** Otherwise a member that had gone back could answer with a higher position, and displace the evidence.
- **Writes have no twins.** The plan sent a second flight beside the first. A pair's batch simply diverts after 100 ms of silence, which leaves fewer copies at home for counts to ask about.
- **Registration and appeal are one message,** with a flag. Both name the run that caught up.

## The simulation

With `-pairs`, and in one ordinary seed of 17, a zone is killed or cut off, perhaps with the controller. There are 6, 7 or 9 nodes.

- **In fair weather** single survivors then crash, pause for up to 30 s, are cut off, or return on old, empty or damaged disks, with control up or stopped. Every write must succeed, and every answer be complete.
  Four scenes add a second fault: B restarts while A is dead, C returns while A is paused, B reboots while the arbiter is dead, and B is put back with its memory.
- **In any other** all the usual faults run too, with deletes, growth and retention. *Plots* maroon a member with its arbiter, start its node elsewhere while it runs on, and leave the arbiter ignorant.
- **Probes** ask every process that takes itself for one of a pair, three times a second, as the stalest gateway that could still have its standing. One that passes must hold every saved batch.

5,473 seeds were run, with no wrong answer and no lost line. A seed takes about 0.6 s of a core. Among them were 250 each with deletes and growth, with receipts, and with retention in every history.
Ten failed, because the new histories had a slip or asked for more than is promised. The 1,750 that ran after those were mended all passed.

| seeds | what the history did |
| --- | --- |
| 4 | stopped control or rebooted a member before the commit, or emptied a disk with control stopped, or panicked on a shard with no term |
| 2 | expected the third member to be restored, though control had committed |
| 1 | lost a member 0.6 ms after a third was added, which is [left](#what-is-left) |
| 2 | wanted five rounds of 350 ms within 2 s, with credits that the simulation had shrunk |
| 1 | emptied a second disk while a first process still reached a fellow. The shard was stranded, as after any two bad disks |

15,000 more seeds with a zone down then ran at `7913e913`, with 882,919 answers checked. None gave a wrong answer or lost a line, but six failed.
They replay at `3df7d93c`, with `go test ./internal/testing/sim -run 'TestSeeds$' -pairs -seeds 1 -first SEED`.

| seeds | what failed | why | now |
| --- | --- | --- | --- |
| 25000004343, 25000011109, 25000011114 | Three of six machines were destroyed, and shards were still pairs a minute later | That is an outage, and these histories set its wait to an hour | The simulation skips to the time that control forecasts, and still allows only a minute |
| 25000002339 | A request was refused as busy | The history stopped control 83 ms into a fence, which is [a stated limit](../../internal/replication/PROTOCOL.md#limits). Its sender also lacked the gateway's choice of a random ID that passes a fence | Only a keyed request whose home is undecided may fail then |
| 25000010986 | An overview with a timeout of 12 ms was refused as busy | The one replica in reach had a slow disk, and had just reported a true backlog of 271 ms. The check took only bursts to cause one | It is allowed in a storm, just after such a report |
| 25000010647 | Two members stayed lost | [A flaw of the protocol](../bugs/open/bug-charge-mixes-old-and-new-marks.md), which fails safe, and has nothing to do with arbiters | Open |

`limits_test.go` has a script for each of the first three.

Seed 328 with `-sums -delete` failed at `a4965331`, and no longer has that history. Beside a stuck shard each round is made to take 350 ms, so four fit. Its count needed four with its diverted batches,
and a fifth because the simulation had shrunk its credit. That one round is no longer delayed.

The removal of each rule is planted in `pair_bugs_test.go`. Eleven were found by seeds, within 106 of them. The other seven were not found in 200 seeds, so each has a script of its counterexample, which finds it at once.

```sh
go test ./internal/testing/sim -v -timeout 4h -run LongRun -pairs -long 20000 -processes 8    # about 4 core-hours
go test ./internal/testing/sim -v -timeout 2h -run Mutants -pairs -mutants 2000
```

**Marks hide most planted bugs.** Within a tick of a successor's first write, a gateway has shown the arbiter its mark, and the first process then knows itself to be lost, whether or not the successor registered.
Polls and control's map do the same within a second. So the rules matter only while the arbiter hears nobody else, and the plots must arrange that. One script even had to drop the polls that a dead arbiter had left in flight.

The simulation's control never loses an epoch, and its leases are stand-ins. A control that has lost its state was only reasoned about: every step that could drop a term needs both members' reports in control's epoch, or outwaits the gateways.

### 20,000 seeds at release 0.7.0

Seeds 7300000 to 7319999 ran with `-pairs`: 491,728 faults, 2,474,430 acknowledged batches and 1,172,927 answers checked, in 173 simulated hours and 2.5 core-hours.
No check found a wrong answer or a lost line, but five seeds failed to recover in time. They replay at `7e32072e`, with the command for the 15,000.

| seeds | what failed | why | now |
| --- | --- | --- | --- |
| 7308188, 7319024 | Two members stayed lost | [The same flaw](../bugs/open/bug-charge-mixes-old-and-new-marks.md) as in 25000010647. A node got a second process 31 and 157 ms after a peer's emptied disk was proven. Its first process then charged that peer with a list of old and new marks | Open, and fails safe |
| 7303347 | Both members of a pair stayed lost | The history broke its own limit. A bit was flipped on one member's disk, and 2 s later `emptyBesideAQuietProcess` emptied the other's. That plot asks only whether the first is proven, and a proof does not find a flipped bit. Two bad disks need `accept-loss` | The plot is wrong |
| 7306872, 7317929 | A node with no substitute did not crash five times and rejoin within a minute | The script restarts it only after each commit, and control [defers](deferred-commit.md) the first two by 20 s. With a shrink after 3 s, the loop takes 70 s. Given longer, both seeds pass. Only 19 seeds had this scene | The check is wrong |

[A patch](../rivals/two-slips-of-the-simulation.patch) has the plot scrub the disk first, and adds the two deferrals to the loop's minute. The last three seeds pass with it.
It came after the code was frozen, and has run on no other seed.

None of the causes is new since 0.6.0 (`a2edfb0d`): `replication/replica`, `cluster/placement`, the plot and the script are unchanged.
All five seeds pass there, but that shows nothing. Gateways now send other messages, such as the notices of diverted batches, so a seed draws other faults.

## What is left

| case | why |
| --- | --- |
| the node goes within about 4 s of the zone | No term has begun, or the member has yet to catch up. Closing that takes an arbiter in every write |
| it goes just as a third member is added | The addition dismisses the term, and the third's proof needs both. The simulation met this once in its first 600 histories |
| the arbiter restarts, or B reboots, while A is away | The arbiter cannot poll A, and B cannot show that its disk is the one that caught up |
| B restarts while the arbiter is away | Its shard's writes are diverted until control has replaced the arbiter |
| control is down too, on six nodes | Three nodes are no majority, so gateways get no lease |
| three machines, or no shard apart from the pair | There is no arbiter. From six nodes in three zones, every pair has one, and another if that dies. It need not be a peer of the pair, and seldom is |
