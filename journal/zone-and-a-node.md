# Answering with a zone down and one more node away

**Decision.** A shard that shrinks to two members gets an *arbiter*: a third node that keeps the pair's incarnations and marks in memory, and no lines.
A member that cannot reach the other asks the arbiter whether it has been replaced, and if not, answers in full. Writes go to other shards meanwhile.

**This is modelled, and not built.** [The plan](#the-plan) is at the end. Times are estimates from the code's constants, unless they say otherwise.

## The problem

With a zone down, every shard is a pair, and answers only while both members do. Every search asks every shard. On 18 nodes, a pause of 5 s made about 4 s of jobs partial,
and a node that was dead for 60 s made 59 s of them partial. With nodes paused for 1% of the time, the p99 went from as little as 35 ms to 455 ms.
The goal is 99.9% complete, a p99 of 400 ms, and acknowledgements within 300 ms, at 600 nodes.

Call the pair A and B, and the dropped member C. Each of A and B holds every saved batch, since a pair saves nothing without both. So B lacks no lines, only [proof](bug-pair-needs-both.md) of three things:

- No second process has taken its place beside A. That happens when a machine is given up for dead, and its node is started elsewhere.
- Control has not given A another partner, by undoing the shrink or by adding a member.
- B itself has not gone back, with its disk or its memory.

## The rivals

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

It leaves out full disks, log positions, expiry, and a control that has lost its state or gone back. The simulation must cover those.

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

The first is the fault model's [restored node](bug-answer-before-evidence.md), and no design can tell it from a B that is sound. It loses no line. An arbiter narrows it to the case in which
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

Two risks are not the protocol's. **Measure both first**, since either could undo the gain:

- **B's load.** With groups of three, B alone serves three shards: twice its load with a zone down, and three times the calm one. That caps the whole fleet. With six peers to a node, three nodes would each take half a shard more.
- **Diverted batches.** At one batch a second from each of 4,000 senders, a dead node's three shards divert 18,000 in 15 minutes. [Counts](diverted-counts.md) must ask the homes about each, and a gateway remembers 131,072.
  Until now those counts were partial anyway.

## Wrong guesses

- **The first arbiter came after the commit.** That passed, in up to 50 million states. But the commit is [deferred](deferred-commit.md) for 20 s while control is whole, and then for as long as a member is away. So the term now begins with the shrink.
  That took three more rules: catching up first, the outsider's wait, and asking under the run that caught up.
- **It had four rules about the arbiter's epoch.** Once a member had to catch up in each term, the model passed without them, and its arbiter now knows nothing of epochs.
- **The arbiter was to store positions.** A pair's member needs none, and whatever is stored can go back. Memory and a fresh poll are simpler and safer.
- **The lease passed to any run that had the receipt.** The model found the 14 steps above.
- **Three rules of the early third seemed needless.** The model let a hollow member fetch history in a barrier, which the design does not, and it had no unsaved copies.
- **One planted rule failed for the wrong reason, twice.** Its size allowed two bad disks, which fail with any rules. So the test now also requires each size to be safe with the rule.

## The plan

Part 1's types and part 2's messages land first. After that the three parts are independent.

### Part 1: the map and control

Add `model/shardmap/shard_arbiter.go`, with this as a field of `Shard`, and `Cleared bool` in `Report`. Both go in `shard_codec.go` and `docs/formats/map.md`, and are left out when zero.

```go
// Arbitration lets each member of a pair answer while the other is away.
type Arbitration struct {
	Arbiter   NodeID
	Term      Epoch // the epoch that appointed the arbiter
	Pair      [2]NodeID
	Dismissed bool
}
```

`Shard.Release` is taken, so call the release `EndTerm`. Replace each `Epoch++` in the package with one method that sets `Dismissed`, so that a new kind of epoch is safe by default.

| transition | with a term |
| --- | --- |
| `Shrink` | takes an arbiter, or 0, and begins the term in its own epoch |
| `Appoint`, new | begins one in a new epoch, for a settled pair that has none |
| `Commit` of that shrink, and `FenceDeletions` | keep it. These two alone do not dismiss |
| `Restore`, `Add`, `Abandon`, and a new `Dismiss` | dismiss it |
| a fence, a restore's doubt, and every other epoch | dismiss it. Control opens no growth, and confirms no restore, until the term has ended |
| `form`, as for an accepted loss | clears it. That already outwaits the gateways |
| `EndTerm(reports, outwaited)`, new | clears a dismissed term in a new epoch, if both of `Pair` report this epoch as `Proven`, `Synced` and `Cleared`, or if `outwaited` |
| `Shrink`, `Swap`, `Add`, `Commit` and `Appoint`, once it is dismissed | refuse |

- **Choosing**, in a new `placement/arbiters.go`. The arbiter is up, on a third machine, and a member of some shard that has neither of the pair. So its absence never stops the last shard that could take the writes.
  Prefer the one that this pair has for another shard, then a zone that has neither member, then the fewest duties. With no such node there is no term, and all is as today.
- **`round.step`** tries `EndTerm` first. It dismisses an arbiter that has been down for `ShrinkAfter`, or is draining, but only while both members are heard: otherwise a new arbiter could not poll.
  It appoints one for any pair that has none, while both are heard. It does neither before the shrink has committed, since a new epoch would void the deferred reports, which a reboot may need.
  `observe` must carry `graceFrom` through these epochs, or they restart the wait for a copy.
- **`outwaited`** is `roster.awaitedBy`, for the map version that had the dismissal. A new controller uses its first version. Pass it in `placement.View`, as `LossUntold` is, and only after the reports have had 1 s, since they need no clock.
- **A dead half of a pair** still needs `accept-loss` before the shard saves again. Let a learner copy from the survivor first: a shard of one answers nothing.
- **Status.** `Map.Health` and `diagnose` count a shard as readable with one caught-up member and its arbiter, and say that its writes are diverted. A node's heartbeat lists the members for which it can vouch.

**Rolling out.** Add a cluster version after `VersionReceipts`. Control appoints no arbiter below it, and nothing else needs a switch: every new field and message follows from a term in the map.
When the version rises, existing pairs get their arbiters by `Appoint`. The record's two new fields need no new version of it.

### Part 2: the replica and the arbiter

These go in a new `rpc/msg/replica_arbiter.go`. Each is a `msg.Peer`, names the term, and uses the urgent lane. A refusal is a `PeerRefusal`.

| request | from | reply |
| --- | --- | --- |
| `Poll` | the arbiter to each member: every second, and every 50 ms until the first reply | the member's `incarnations()` and `marks()`. It refuses whenever it would refuse a barrier, or has another term |
| `Register`, with an incarnation | a member that is not cleared, every 50 ms | an empty one |
| `Appeal`, with the incarnation that caught up | a member with searches waiting | the arbiter's marks of that member, and the gateways' latest lists |

**The arbiter** is a new package, `replication/arbiter`: a state machine with no disk. For each shard and term in the node's map it keeps each member's highest incarnation, their latest marks, and whom it has polled.
A reply counts only if this record sent the request. It takes a registration at any time in the term. It grants an appeal if it has polled the other member, knows no higher incarnation of this one, and has not heard of a dismissal.
`host.Set.Serve`, `Receive` and `ShowMarks` route to it when the node is the shard's arbiter. The node dials the pair as soon as it has the map, and the members dial it.

**The replica** gets a new `arbitration.go`, with these:

| state | set | cleared |
| --- | --- | --- |
| `caughtUp`: a term and an incarnation, in `state` | in `advanceProof`, with the save that already precedes `synced`, if the replica is one of `Pair` | in `reincarnate`, unless `start` finds it intact; in `lose`; and in `adopt`, when the term changes |
| `cleared`, in memory | by a proof that ends with no term; by the reply to `Register`, which it sends once this very run has caught up; in `adopt`, when a proven replica's term changes | whenever it becomes unproven |

- **Writes.** `confirmDurable` holds confirmations while the replica is not cleared, or a term stands and the replica is not one of `Pair`. After 50 ms it refuses them as unproven. Proofs, pulls and barriers between members do not change.
- **Reads.** A read may appeal if `caughtUp` has the present term, that is not dismissed, and each of its searches names that term. An intact replica may do so before it is proven, which needs an exception to `refusal` in `advanceReads`.
  `sendBarriers` treats the arbiter as the last peer: it is asked after the usual patience, or at once while the other member is missed. It is never promoted, since the member can tell more.
  Count it in `hopeless`. An appeal covers only the reads that began before it was sent.
- **Marks.** Take the reply's marks as a listing's. Then the checks in `advanceReads` apply unchanged: `checking`, `inDebt`, `lacksSavedBatch` and `unwitnessed`. An appeal must start the look for saved batches, as a barrier does.
  `HadAll` holds if the log has not grown, since an appeal lists nothing.

### Part 3: the gateway, and the scenes

**Searches.** Add `Term` to `msg.Ask`, and set it in `fanout.addEvidence` while the gateway's map has a term that is not dismissed. That is stricter than the model's rule, and costs a calm search no byte.
A heartbeat reports the map that was *received*. So `Agent.HasStanding` must also be false while the published map has a term that the received one has dismissed, as it is for `Doubted`.

The scatter already hedges to the other member, which today waits for the paused one. Three things need a test:

- If B is asked first, it appeals within 12 ms, and the gateway sees nothing.
- If A is asked first, the usual hedge wins. A pair has no third replica for `pairHedge`, and `spendOnSilent` must cover all three of A's shards.
- `choose` must then start at B for as long as A is silent, and A must not be elected as a relay.

**Writes,** in `ingest/router.go`. Today a batch waits 1.5 s for `Alive` to turn false, and then `divertAfter`.

1. A node is *stalled* once it has owed a reply for 100 ms and has sent nothing, by `window.heard`. A node that says that it is busy, or is holding its replies, is not. Nor is any while over a twentieth of the nodes, and over two, would be: that is overload, or the gateway's own pause.
2. A flight whose shard has no two machines that are alive and not stalled gets a *twin*: a second flight, marked as diverted, to `nextUp(firstStandIn(...))`. The first goes on, and the first quorum ends both. `nextUp` passes over stalled nodes too.
3. While the node stays stalled, new batches for its pairs get their twins at once, and do not wait at its window.
4. Each line is still counted once, since this is the state that a diversion leaves today: a copy at home that may be unsaved, and a saved one that is marked. The two flights must share `sent`, which `Unsent` and the rules' fence rest on.
5. `noteSaved` also sends the shard's marks to its arbiter as a `ShowMarks`, at most once a tick, and a new connection's greetings include them.

A question about a first try (`ingest/inquiry.go`) still needs two members. So keyed requests [across a change of the rules](bug-change-beside-missing-shard-stops-diverting.md) still get 503 while A is away. Leave that.

**Scenes.** Each starts with a zone that is killed, or cut off, with and without the controller. Add them to `testing/sim/pair_test.go` on six nodes or more, and to a new `tools/fault/script/pairs.go`, with twelve.

| then, once the terms have begun | must hold |
| --- | --- |
| single survivors in turn pause for 0.1 to 30 s, are cut off, die, or restart, with or without a receipt | `available`, and for the fault tool `swift` |
| one returns on an old or empty disk, and later the other goes | `available` |
| the same, with control stopped | `available` |
| A dies, and B's process restarts | `available`, after 5 s |
| A goes, and C returns during the deferred commit | complete at once, and the shard saves again within 5 s |
| the arbiter dies, and B reboots | `recovers`, with no operator |
| A goes, and there is a delete, a growth or `accept-loss` | `deleted`, `present` |
| B, its arbiter and a gateway are cut off, and B is started elsewhere, or C returns | `present` |
| B is put back with its memory while A is away | partial, if the arbiter or the gateway had its marks |
| A goes in the first 4 s, or with the arbiter | partial, and never wrong |

The simulation's judge and the fault tool's `ridesOut` must expect complete answers from one member and its arbiter. Add the random faults of the other scenes to these, with full disks and a control that loses its state.
Plant each rule of the first two tables in `mutants_test.go`. Then rewrite "Reading", "Moving" and "Limits" in `PROTOCOL.md`, `available` and "A shard is missing" in `docs/guarantees.md`, and the glossary.
