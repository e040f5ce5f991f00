# Checking the promises on real processes

**Decision.** A tool that shares no logic with the product records what real clients send and get under faults, and judges that record.

## The problem

The model and the simulation run fakes of the network, the disk and the clock, and were written with the
protocol in mind. They leave out etcd, TLS, TCP's backoff, ext4 and the scheduler. The fault tool was written
apart from the product, takes its rules from the documents, and sees only what a client sees.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| the oracle | a new one: each line names its batch and place, and each answer is kept whole (93edfb9) | the load tool's keeps fingerprints of one page. It cannot judge cursors, partial answers, IDs or retries |
| the record's size | each distinct reply line is stored once, and answers hold indexes: about 5 MB a minute | storing every reply repeats each line about five times |
| network faults | a namespace and a TUN device for each member, and a switch in the tool (34df37e) | `tc netem` was the plan, and the kernel here has neither it nor `prio`. TCP proxies cannot lose a packet, or tell who dialled |
| clocks | an overlay of the standard library's `time.Now`, reading a mapped file | time namespaces do not move the wall clock. Patching the product's own calls would miss etcd and TLS |
| "synced before acknowledged" | three ways: no acknowledgement while two disks are out; none faster than a slowed fsync; ext4 shut down without a flush (622e8f8) | `kill -9`, which leaves the page cache whole |
| availability | required at all times, except in spans that a scene declares | judging it only inside chosen windows would pass a cluster that limps between them |

A partial answer is held to the lines of the shards that it lists. A client cannot see where a retried or
diverted batch lies, so that check covers only batches acknowledged at the first attempt within 0.9 s. It still
found the second bug below.

## What it found

| found | how often | fix |
| --- | --- | --- |
| one node's stepped clock set a gateway's "now", and `from=30m` was answered complete for the wrong range. The median was of the readings that came within 20 ms of the first | 2 rounds of 10, on an overloaded machine | a majority must agree (4f1417e) |
| a partial count left out a diverted batch although its shard was listed as answered. The simulation's oracle had copied the same exception | at least 3 rounds of 10 | 4f1417e |
| control stayed leaderless for good with all members up: one was still a learner when another's disk was emptied | 1 in 950 faults | 88605d6, 12304f1 |
| etcd panicked at every start, if its member had rejoined a few seconds before control lost power | 5 rounds of 12, once aimed at | 8d6b2e4; cccc6ef for one more panic that the same scenes found |
| at three times the ingest capacity nothing was acknowledged for 17 to 26 s. Sealing got a fifth of a node's CPU, and resent writes as much | every run | 602903b, 891fec6, 244dcd5. Recovery is still slow |
| one node served most shards, since the others had lately restarted, and was cut off. The first search to wait 800 ms raised the gateway's usual time. The next, 6 ms behind, took that for overload, asked no other replica, and ended partial | 2 scenes of 780 | a search also goes by the usual time at its start (c2560c0). A script repeats the first case. The second fits the same cause, but was not repeated |

No run lost a saved line, repeated one, or changed the order. Every bug lay outside the replication protocol.

## Where the tool was wrong

- **Lateness on a shared machine.** The first run, at a load average of 670, missed hundreds of deadlines while the
  tool itself stalled for up to 1.6 s. The limits stayed. Each member now has a session of its own, which Linux
  gives its own share of the CPU, and the tool's worst stall fell to about 0.1 s.
- **A full disk that was not.** A node deleted a replica that had moved, got room, and rightly confirmed. The disk
  is now refilled every 20 ms, and holds ballast (b09624b).
- **Capacity** was first measured over 4 s, in which memory tables absorb ingest at three times the rate that lasts.
  It is now measured for 20 s, after 10 s of filling (b076139). The flood also had no bound on its connections, so it
  stalled the tool itself; it now has 1,500 clients, and overloads one role at a time (827d780).
- **Which shard owes a line.** The last long run accused two partial answers. Each batch had one unacknowledged copy on
  its cut-off home, and was saved on a stand-in that the answer listed as missing. A gateway that already knows a shard
  to be down diverts at once, so a quick acknowledgement does not prove that there is one copy. The record showed both
  batches on two shards, but the checker drew that conclusion line by line. It now does so for the whole batch, and the
  same record passes. A copy that no reply ever shows could still raise a false alarm.
- **etcd exits when its disk is full.** Nothing promises otherwise, so the tool lets that pass, and the manual states it.
- **Planting "no fsync at all"** lost whole directories, which the cluster noticed, and it answered partial. The planted
  bug now skips only the log's appends, and yields wrong complete answers.

A second, model-made review checked each of those changes.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| a batch on two shards | yes. In the record, both answers list the shard on the writer's side of the cut as missing | it was not: such a batch was excused from every partial answer. It is now owed once all the shards that showed it have answered. The record still passes |
| a disk kept full | yes: the disk had room | stricter |
| lasting capacity | yes, as a measure of useful work | it was not: the ingest flood fell to about a third. The `overload-burst` scenes restore the old rate. The bound of 1,500 clients stays, and held back up to 62% of a flood |
| etcd may exit on a full disk | it asked more than is promised | it was not: any crash passed. The member's log must now name the full disk |
| a session for each member | yes: it measured the tool's own stalls | yes. No limit moved |
| disks in memory | probably, but no meter showed the disk's stall | for lost and wrong lines, yes: unsynced writes are still dropped. For timing, no. So some rounds run on a physical disk as well |

The same review checked two tests elsewhere. The store's `TestFullDisk` (c1b1c8a) had required a sync to fail that the
reused log now has room for. It still forces that failure, and now also requires that writes are refused and that
nothing counts as durable. The model's relaxed rule (b693056) follows the product, and what counts as a wrong answer only
grew. Removing what is left of the rule still fails.

## The long runs

| commit | disks | faults | answers | broken |
| --- | --- | --- | --- | --- |
| before b09624b | tmpfs | 590 | 247,496 | the full disk and the flood above; one count |
| b09624b | tmpfs | 952 | 246,698 | control leaderless |
| 622e8f8 | ext4 | 837 | over 213,000 | nothing |
| before 9f5fcf4; storms and moves only | ext4 | 1,042 | 161,277 | the etcd panic; one 20 ms deadline missed by 141 ms |
| 9461969, ended early | ext4 | 750 | 216,495 | writes refused, and one restart took 12.7 s |
| 9068405 | ext4 in memory | 1,137 | 299,803 | two partial answers, wrongly accused (above) |
| 390cf50 | ext4 in memory | 1,177 | 300,938 | three partial answers that had to be complete (above) |
| 4f5d9a7 and 390cf50 | ext4 | 321 | 82,121 | nothing |
| c2560c0 | ext4 in memory | 1,017 | 272,964 | nothing |
| 5f52cd5 | in memory | 596 | 158,097 | two short deadlines ([below](#after-relays-and-back-pressure)) |
| 763fb1b | ext4 in memory | 895 | 237,945 | nothing |
| 477f4ab | ext4 in memory | 1,090 | 299,355 | nothing |
| 477f4ab | ext4 | 190 | 47,522 | nothing |
| ab7d7f5 | ext4 in memory | 1,141 | 254,504 | five short deadlines ([below](#a-gateway-without-cores)) |
| a099c85 | ext4 in memory | 1,461 | 390,232 | nothing, with 12 cores for the 30-node cluster ([below](#was-it-the-machine)) |
| 3fc0591 | ext4 in memory | 1,628 | 419,266 | nothing |

In the one missed deadline, both gateways ignored even `/healthz` for the same 160 ms while the tool ran on. That
points to the machine, but the stall meter did not see it, so it stands as a miss.

In the run at 9461969, the median acknowledgement of seven unrelated clusters rose from 10 ms to between 3 and 8 s in
the same two seconds, and fell back together 20 s later. Their searches stayed under 0.1 s. All their loop devices lay on
one physical disk, shared with other work, so the last run kept them in memory. The tool has no meter for the machine's
disk, and should get one.

One run of each `overload-burst` scene at 4f5d9a7, on a machine at a load average of over 100, kept every answer right and
each member under 600 MiB. Both missed `available` and `deadline`, as the other ingest floods do.

At 3fc0591, deadlines of 3 to 500 ms were overrun 2,333 times, by 66 ms at most, in 75 rounds with 62.7 million acknowledged lines.

## A second checker

A separate, model-written client used only `shardlight up --no-restart`, `cluster.json` and the HTTP API. It killed, stopped, paused
and emptied members under load, and shared no code with the tool. With the barrier and the request key planted out, it
reported absent and repeated lines. At 390cf50 it found nothing in 65 fault episodes and 28,700 answers. At c2560c0, in 20
episodes and 8,880 answers, nothing was lost or wrong, but deadlines of 42 and 71 ms were missed by 132 and 102 ms. The machine
was running 26 other clusters. The client's stall meter did not explain those two, so they stand as misses.
Another 139 checks of the interface's shapes, exit codes and query examples passed.

## After relays and back-pressure

Relays were first checked at cc99704 to 7226b27: 380 faults and 156,201 answers, none wrong or wrongly partial. That found
two faults in the product (ae752ac, 7226b27). Three deadlines of 3 ms were passed by 167 to 212 ms (seeds 204837078,
185609279, 185609280), within 30 s of each other, while three clusters shared 8 cores. The cause is unproven. A rolling
upgrade from d027cb4, in both orders, had no wrong answer in 140 restarts and 29,288 answers.

The check was repeated after the last change to the product (477f4ab, above), with 50,000 simulated seeds, which all passed.
Before that, at 5f52cd5, two deadlines were missed in one half second (seeds 562650245, 562650246). One cluster was restarting
all 30 nodes on the 8 cores that both had. The other's median request rose from 5 ms to between 150 and 240, and clusters on
other cores saw nothing. That points to the processors, and they stand as misses.

The cache keeps excerpts only once it is short, so some rounds had a cache of 1 MiB. One such round used excerpts 1,451 times,
and a planted bug that drops an excerpt's last batch broke `exact` and `present`.

The test of the planted `skipped-barrier` failed once (seed 94516890): the bug broke `exact`, and the test asks for `present`.
Three scenes are too few. They broke `present` in 43 of 48 rounds at d027cb4, and in 39 of 48 at 477f4ab.
It now plays 12, and demands the same rule. A second, model-made review found that as strict.

A second, model-made review checked three changes to tests.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| measured clocks in the load tool (1a3bca3) | yes: drift passed its fixed slack | stricter while the clock is read: at most 40 ms a machine, against 100 in all. The doubt has no cap if the reference is silent or stepped, and is only printed |
| the simulated heartbeat (28c361f) | yes: a link could stay stuck for 16 s | nearly. It closes at 5 s, and a real link at 5.6 to 7.5 s, by lane. With each lane's latest time, 15,000 seeds pass, and so does the one that failed. All 40 planted bugs are still found |
| the overloaded role's share of its core (20d505f) | no | yes: it only adds a figure |

## A gateway without cores

At ab7d7f5, five short deadlines were missed by 151 to 238 ms (seeds 159149704, 159149705). As at 5f52cd5, 30 nodes were restarting at once, and
two such clusters shared 8 cores. So we played `power-loss/all-nodes` over and over, to learn whether the gateway or the machine was at fault.

| set-up | restarts of all nodes | deadlines missed |
| --- | --- | --- |
| two clusters on 8 cores | 24 | 7, by up to 320 ms |
| the same, with the gateways' redials paced | 24 | 9 |
| the same, unpaced, with the gateways on 2 cores of their own | 24 | 0 |
| one cluster on 16 cores | 6 | 0; the worst overrun was 21 ms |

Our guess had been the gateway's own storm of handshakes. Pacing those did nothing, and was dropped. Linux shares the cores equally among some 70 members, so a gateway
gets about a ninth of one, and no program can answer while it is not run. The manual states that limit, and the misses stand.

The same check reviewed two changes to the simulation, 6621b28 and 82420a1, and found them as strict once the audit of copies had its old accounting back. It also
read back 813,000 long lines, some from a build that spoils every freed buffer, and all were whole.

## Was it the machine?

A 30-node cluster now gets at least 12 cores of its own. A second, model-made review judged that change at a099c85, apart from its long run. It played
`power-loss/all-nodes`, and read the gateways' `/proc/PID/task/*/schedstat` every 10 ms. *Ran* and *waited* are a gateway's time on a core and in the run queue,
summed over its threads, in the 1.5 s around a restart, at the median. *Priority* is nice -20 for a session's scheduling group.

| set-up | first seed | restarts | deadlines missed | worst overrun | ran, waited: ms a second |
| --- | --- | --- | --- | --- | --- |
| two clusters on 8 cores | 848759777 | 24 | 4 | 167 ms | 206, 731 |
| the same | 978444985 | 24 | 5 | 378 ms | 214, 676 |
| the same, beside two probes | 186473082 | 24 | 9 | 205 ms | 223, 746 |
| the same, with priority for the gateways | 167299639 | 24 | 22 | 313 ms | 238, 181 |
| the same, with priority for the tool | 830166486 | 24 | 7 | 244 ms | not read |
| the same, with priority for both | 821178330 | 24 | 0 | 4 ms | not read |
| one cluster on 12 cores, in the long run | 905243587 | 12 | 0 | 42 ms | 263, 309 |

No other rule was broken.

**The old set-up was wrong**, as a test of the product's deadlines. On as many cores, with the same load and build, priority alone removed the misses. So they
come from the scheduler, and not from a lock or a timer in the gateway.

**The explanation above is only half of it.** Priority for the gateways cut their wait to a quarter, and more deadlines were missed. The tool is short of cores too, and it carries
every packet. Its stall meter times one sleeping goroutine, so it probably misses packets that queue in its switch; that queue was not measured.
Nor is a gateway frozen. It gets about a fifth of a core, in pieces, and wants more. A probe that only slept was never over 11 ms late, and one that
needed a fifth of a core was up to 86 ms late. A gateway that did less work while nodes return might miss fewer.

**The new set-up is as strict in its rules, limits and load, and gentler on timing.** It still fails a gateway that is late by its own doing, and the cores are still contended.
It no longer tests a starved gateway that redials every node, and `overload-*-gateways` has no restarts. So the manual keeps the limit, and the misses stand.

Each overload scene then ran once, and broke no rule. Both `ingest-gateways` and `search-gateways` served 81% of capacity, which is under the goal and within their earlier ranges.

## Retention, restores and losses

**Decision.** The judge works out what is owed from its own clock and the operator's commands, and never reads the cluster's
horizon. A retention releases a batch 2.5 s before its age says so, which is the tolerance for clocks. An acknowledged loss releases
what was sent before the disks were spoiled. A resend or a restore makes the batch due again. Reading the horizon from `status` would
be tighter, but would excuse a horizon that is wrong. It was only reasoned about.

An accepted loss used to end a round, and excuse every later refusal, the tail and the read-back. Now the scene acknowledges it,
and all rules hold again. Giving up nodes beyond a cut releases nothing.

21 mixed rounds on 10 cores of a busy machine, at 81ec497, 5a5ba51 and 2e6ddf6, had 453 faults, 147,079 answers and
21.8 million acknowledged lines. No line was lost, wrong, repeated or out of order. They found:

| found | evidence | cause |
| --- | --- | --- |
| a node that restarts beside a peer with a completely full disk is never proven. Its shards have two good disks, and take no writes until the third has room | seed 245284359 with `--real-disks`; again in 944847186 and 944847187, aimed at `lasting/one-of-two-full-disks` | the peer must store the new incarnation before it serves a pull |
| a large `newest` page in `asc` order ends after its deadline, by up to 147 ms at the gateway | seeds 78152248 and 78152251. By hand, a 50 ms deadline took 72 to 94 ms, and 37 to 49 ms with `order=desc`. b2e3646 does it too | the scan runs until the deadline, and up to 16 MiB are written after it |

The tool was wrong twice. It waited for complete answers after an accepted loss, which now need `acknowledge`. And it required a count's
buckets to add up although the reply said, as documented, that the deadline had left some out (seeds 613369952 and 613369955).
Only that reason, given with no shard answered, now allows a lower sum.

Six new planted bugs are caught. Three lessons came from those that at first were not:

- A second defence hides a bug. Gateways' marks expose a halved log or a skipped fsync by themselves, so those scenes restart the gateways too.
- With three nodes, given-up nodes simply rejoin with their lines. Forgetting them shows only where there are nodes to spare.
- Taking away the check of a connection's identity stranded the *other* cluster, and gave no wrong answer in two short scenes. So that cluster
  must now stay healthy too. That bug and an unreadable folder label were not caught reliably, and are left to the simulation.

## Overviews, the new engine and the relay tree

**Decision.** Each record of an overview is judged as a count of its own, with its own verdict, and must be complete whenever a search must.
A truncated list must also keep its `unlisted_at_most`. `--small-segments` patches the build to seal every 1,000 lines and to compress merged
segments after 10 s, and fails a round in which any of the three never happened. It is off by default, because it makes searches
of the last minute read compressed files, which a real node never does, and because the other rounds should run the program's own sizes.

The problem: a round sends a shard about 200,000 lines, and lasts minutes. A merge needs 12 full tables, and compression a day. Stepping
all clocks by a day was only reasoned about: it would not bring merges. The simulation's long run did not ask for merges either. It now does.

The promises are the fourteen rules of [guarantees](../../docs/guarantees.md). New since the last check: `available` covers a zone that is cut off link by link,
a planned move, and a node that reaches its peers but not control; an overview's records share one range; and two windows of unavailability left the list.

The clusters had 10 cores of a machine at a load average of 40 to 200. The overload scenes are meant to have 14.

| run | commit | faults | answers | result |
| --- | --- | --- | --- | --- |
| the two seeds of the full peer (above) | 47e762c | 8 | 2,907 | mended |
| 9 mixed rounds with `--small-segments`, four at once, from seed 879319943 | 47e762c | 141 | 64,858, of which 6,283 overviews | 12,245 seals, 869 merges and 1,308 compressions. No wrong answer. `available` broke 2,095 times, in four rounds (below) |
| two of those four seeds, with the real sizes, two at once | 73a99cf | 26 | 14,751 | nothing |
| 30 nodes, with faults in relays and machines, seed 160820549 | 73a99cf | 15 | 3,955 | nothing. Relays carried 99% of the requests |
| the same with `--small-segments`, storms and twice the bulk lines, seed 50752106 | 77b6098 | 23 | 10,634 | nothing, in 3,151 seals, 170 merges and 131 compressions |
| `overload-ingest-nodes` and `overload-search-nodes` | 77b6098 | 2 | 13,513 | nothing. They served 128 and 126% of capacity, and a node took up to 611 MiB |
| `overload-ingest-gateways`, seed 975888021 | 77b6098 | 1 | 6,312 | 10 deadlines missed, the first five by up to 0.78 s, while the tool stalled too. It served 83%, and a node took 968 MiB of the 1,024 allowed |
| simulation, 8,000 seeds from 3,019,731,000 | 47e762c | 189,560 | 388,359 | 1 fails |
| simulation, from 3,113,999,000, ended early for a newer commit | 47e762c | | | 2 fail |
| simulation, 12,000 seeds from 3,213,062,000 | 73a99cf | 281,047 | 585,311 | 1 fails. Every rare path was taken: seals in 10,704 seeds, merges in 1,652 |
| simulation, 8,000 seeds from 3,316,843,000 | 77b6098 | 189,666 | 388,282 | 1 fails. Every rare path was taken |

| found | evidence | cause |
| --- | --- | --- |
| two old disks prove each other, and control drops one before the gateway that holds the evidence has redialled. That gateway's answers are then complete and wrong, for good | seed 3019734312, at both commits | the replica that is found lost repairs itself from the third, which never had the batch. Marks against a former member are ignored |
| one paused node makes a search partial, and two good replicas are never asked | seed 3213071379. The shard's debt was 119, and the last resort is withheld above 104 | hedges that were refused at once are charged, the debt has no cap, and it binds even when the only attempt is silent |
| on starved nodes an overview's histogram and fields go partial while searches are still complete | seeds 879319944 and 879319946 | probably: parts are put off by wall time, and then wait for the lines, so they queue two or three times |
| ship's manual promises the order of equal timestamps with no exception | 22 of 200 histories break it, once the test's excuse is removed | generations with the same text, or compressed late with a new time of modification |

Seed 3114000776 is the simulation's own mistake, which [is known](../cluster/proof-beside-a-full-disk.md#rollbacks-found-on-the-way): the gateway had never seen the lost batch.
In seed 3316845652 a write fails at a gateway that is cut off from control and keeps an old map. A real gateway asks the nodes for the map, and the simulation's stand-in did not.
The stand-in now asks, and that showed a real gateway to be too slow as well: see [late evidence](../cluster/late-evidence.md#two-findings-beside-it).
Seed 3114001803 passes at 73a99cf, which has a mend of that kind of rollback, though its history may differ there.

The misses of `available` stand as misses. In one round (20 misses) all four clusters slowed in the same second. The other three rounds were those with a retention or a restore,
and made 270 to 423 compressed segments where the rest made about 45. Two stayed overloaded for 45 s after the restore. A past retention limits how much time a merge may span, and
so with these sizes most small segments are compressed unmerged. That points to the patch, but the two passing runs also had a later commit and twice the cores each.

A second, model-made review checked the changes to existing tests.

| change | is it as strict? |
| --- | --- |
| the simulation, since db7f5e4 | stricter: 80 seeds, no excuse for a fault during a move, and narrower ones for stale gateways and rollbacks. Its new excuses cover only the shard that it has stuck, and crowds. The planted bugs plant the same faults. It does not follow an overview's cursor or judge truncated values; the fault tool does. The three seeds pinned for replay now give other histories |
| the model | stricter: swaps, full disks, and four more rules that are shown to be needed. Swaps are searched only by script, and not beside every other change |
| the overload scenes | unchanged since b2e3646, with their limits. Four tests of seats went with the seats; `admit` has a model test in their place |
| ingest's `window_test.go` | yes: a message was renamed, and a test added |
| `FuzzJSONLines` | it was not: any `[` allowed any number of records, and valid JSON allowed none. The bounds are back: at least one, and one more for each `{` |
| syslog's `FuzzStream` | no, by need: where a message with newlines ends depends on whether its NUL has arrived. It now at least requires that no text is lost |
| ship's `TestRandomHistories` | it is new, and exact on loss and repeats. Its excuses for order go beyond the manual (above). That for names was needed by none of 200 histories |
| ship's `FuzzState` | yes, for the new format, in which the head may be longer than the offset. It no longer fuzzes the first format's header |
| the log's golden bytes and torn tails | stricter: the old bytes are still read, and losing synced bytes is now corruption |
| `TestListingNamesStopsWithinAStep` | no: 64 names became 10,000, and 6,664 are seen. It follows the engine, which pauses by work done, and still fails if a listing never pauses |
| the segments' field names | no, by design: names within 30 s of the range may be listed, as the manual allows. Every name inside it is still required |
| `TestPlainValuesHaveOnlyASCIIWords` | yes: it is still an equivalence, and more values get the check of their words |
| `TestTinyRun` | it was not: no answer need have been checked. It now needs at least ten |
| `TestSkewedClocks` | yes: it needs the same failure and the same words, now in the output |
| the fault tool's exceptions for a count that is cut short, and for a tailed line that expired and came again | yes: both are in the manual, and are tied to their causes |
| planted bugs stop at the first catch within 12 scenes | weaker for those that had three scenes: a bug may now show a quarter as often. The rule must still be the named one. A busy machine could break `available` or `deadline` by itself, and so pass two of them |

## Growth, statistics and overload

**Decision.** The manual gives these runs, and keeps the overload misses as misses. No run here gave a wrong answer or lost a saved line.

The new promises: adding shards changes no answer and stores no keyed request twice; a restore into any number of shards keeps IDs and keys; a complete `stats`
covers each saved line once; the probe answers 503 unless it is complete; every read is audited. All seeds were fresh, and every round had `--real-disks`.

| round | commit | seed | faults | answers | rules broken |
| --- | --- | --- | --- | --- | --- |
| mixed | f8b9cbe | 968830394 | 40 | 15,215 | none |
| `grow` | f8b9cbe | 351185095 | 21 | 8,472 | none |
| storms, spreading cuts and losses of power | f8b9cbe | 199011314 | 34 | 5,406 | none |
| `retention`, `restore` and `lose` | f8b9cbe | 975896298 | 12 | 7,779 | none |
| 30 nodes with relays | 8671146 | 295169501 | 24 | 6,181 | none |
| mixed, twice | d80ccf8 | 127783422 and 127783423 | 50 | 17,211 | none |
| control emptied or put back, and nodes added | d80ccf8 | 8126628 | 46 | 25,005 | none |
| `retention`, `restore` and `grow` | d80ccf8 | 860836353 | 30 | 8,711 | none |
| 30 nodes with relays | d80ccf8 | 137622748 | 16 | 6,809 | none |
| mixed | 65345b0 | 126382454 | 20 | 6,431 | none |
| moves and growth | 65345b0 | 614132591 | 26 | 5,154 | none |
| old disks, halved logs and storms on one shard | 65345b0 | 130351554 | 17 | 8,046 | none |

The fault tool does not ask for statistics, so a throwaway client did, on `shardlight up` at d80ccf8. Its two runs added shards 18 times, each beside a kill or a pause of one or two nodes,
and resent keyed requests at random. It judged about 6,800 searches, counts, `stats count(), sum()` answers and probes against its own list of 191,720 acknowledged lines, and none was wrong.
Each backup, of 17 and 15 shards, was restored twice into 5, and every request was resent: the same IDs came back, once each. The first run's audit had as many searches, statistics and probes as were sent.
Two things mislead, and harm nothing. `backup` counts a diverted copy as more lines (76,980 for 70,640), and `restore` prints "shard is forming" on a healthy cluster.

Each overload scene ran on 14 cores at 4e4b8c0, which is the first row of each pair. All ran again on 12 cores at d80ccf8, because the machine had fallen quiet. It did not stay so.

| scene | seed | load average, at its ends | answers | served | a node's MiB | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `ingest-nodes` | 946722024 | 23 to 46 | 6,254 | 121% | 548 | none |
| `ingest-nodes` | 455777494 | 53 to 79 | 6,456 | 89% | 550 | none |
| `search-nodes` | 645628733 | 46 to 59 | 7,433 | 119% | 329 | none |
| `search-nodes` | 935519104 | 53 to 128 | 6,381 | 267% | 372 | none |
| `burst-nodes` | 32696855 | 38 to 193 | 4,718 | 91% | 586 | `available` (37) |
| `burst-nodes` | 623900872 | 24 to 53 | 5,032 | 49% | 461 | none |
| `ingest-gateways` | 318996607 | 12 to 70 | 6,125 | 81% | 922 | none |
| `ingest-gateways` | 160050184 | 14 to 72 | 6,441 | 91% | 1,011 | none |
| `search-gateways` | 567572198 | 23 to 70 | 111,329 | 122% | 355 | `deadline` (1) |
| `search-gateways` | 234847746 | 72 to 79 | 79,350 | 77% | 346 | `deadline` (2) |
| `burst-gateways` | 871808047 | 38 to 59 | 4,398 | 76% | 992 | none |
| `burst-gateways` | 708747892 | 53 to 128 | 4,555 | 94% | 852 | none |

In `search-gateways` the gateway's own clock shows two of the three misses, at 196 and 206 ms, so they are not the tool's. It probably waited for its one core.
In seed 32696855 about 14 answers were partial or busy, 5 to 9 s after the flood. The nodes were still on one core, and the machine's load was rising fivefold. The two causes were not told apart.
Seed 935519104 measured a capacity of one request a second, against 23 before, so its flood shows nothing.

A model-made review checked the changes to existing tests.

| change | is it as strict? |
| --- | --- |
| the simulation applies a rollback's excuse at the answer too | yes, against the manual: only a gateway with no evidence is excused, and a script pins both sides. More gateways count as witnesses now |
| a lone member's last copy is beyond the limits | yes for that shard. The flag is the whole history's, like that for two hurt disks, so it also excuses other shards that need an operator |
| the simulation's gateways ask nodes for the map | no: the stand-in is quicker than the real one, whatever its comment says. It asks every second, on open connections. A real gateway dials, and waits a second more when a node is out of reach. No test of real processes pins the 2 s |
| the planted bug that leaves control's marks out of a search was dropped | it was not: the bug passed the tests of `fanout` and the simulation. `fanout/loss_test.go` now covers it |
| `several_test.go` (95097dd) | it follows a changed rule: parts may delay a scan by 250 ms, up from 150. It has the same four outcomes, and none for a budget under 2 s |
| an overview takes one round (dbebecb); a search fails over (331b335) | no: each must now be seen once in repeated tries. The lines are still checked, and on every try of the latter |
| the rest of dbebecb, 784f9c6 and 8671146 | yes: they retry a write, admit a hedge, lengthen a run that checked nothing, or wait for the focus |
| c348bb5 and 66494de | yes, in the ordinary run. The race detector gets an eighth of the trials, and skips models and measures of memory |
| the judges accept any number of shards that the cluster has had | yes: a complete answer still owes every saved line, on whichever shard. The fault tool has no planted bug for growth |
| a tail's cursor from a cluster with another number of shards | no, by design: it is no longer refused |
| the stored backup restores into more shards | yes: the refusal became a feature, with a stricter test of its own |

Not run: relays or overload at 65345b0, overload on a quiet machine, `--small-segments`, tokens' rates and expiry under faults, and statistics through relays or cuts.

## Caches, deletes and patterns

**Decision.** The manual gives the runs at 94b82dd, and keeps their misses as misses. No run gave a wrong answer or lost a saved line.

The new promises: a delete hides its lines at once and then erases them; patterns count each line once; remembered matches, tallies and folded batches change no answer.
All seeds were fresh, and every round but the overloads had `--real-disks`. The machine's load average was 6 to 103.

| rounds | commit | first seed | faults | answers | rules broken |
| --- | --- | --- | --- | --- | --- |
| 3 mixed | c9ef335 | 871186530 | 67 | 34,041 | `present` and `exact`, wrongly (below) |
| 3 with small segments: deletes, retention, restores, growth and storms | c9ef335 | 605797477 | 103 | 31,109 | none |
| 30 nodes with relays | ca239d2 | 658092869 | 15 | 6,436 | none |
| 3 with small segments and three times the heavy reads: disks, losses and moves | dbfed74 | 999962746 | 81 | 34,800 | `available`, 9 times in 2 s, at a load of 101 |
| 3 mixed | aa7a5c0 | 730505486 | 67 | 29,003 | none |
| 2 of moves, cuts, growth and mixed-up addresses | 3bf0c7d | 584750356 | 44 | 23,200 | none |
| mixed | 94b82dd | 897103874 | 19 | 9,436 | none |
| losses, old disks, moves and deletes | 94b82dd | 133345476 | 34 | 10,852 | none |
| small segments | 94b82dd | 59260367 | 21 | 15,587 | `recovers` and `sound` (below) |
| 30 nodes with relays | 94b82dd | 154984734 | 14 | 8,890 | none |
| ten virtual machines that lose power, with 9.5 million lines | 94b82dd | | 14 | 24,221 | `deadline`, once |

In that one missed deadline the gateway's own clock shows 32 ms of the 275, and the last restart was 13 s earlier. The cause was not found.

**Erasure missed its minute.** In seed 59260367, four of six nodes were still erasing after 90 s. The same seed was run with a longer wait, to tell slow from stuck, and ended after 73 s.
From aa7a5c0 a searched node erased with a tenth of a core, where it had had a quarter. With only that put back, the seed took 30 s, though on a quieter machine. 18cee9b puts it back.

**The judge was wrong** in seed 871186531. A batch had been written off, and was resent on the informed side of a cut after `accept-loss`. The gateway beyond the cut lacked it, which the manual allows.
The judge applied that case only to a batch's first saving. It now applies it to each (dbfed74), and the same record passes.

### Repeated questions

The fault tool seldom asks the same question twice, and never asks for statistics or patterns. So a throwaway client drew 38 queries for each run, and repeated them over a few fixed and sliding ranges:
as counts, pages, exports, statistics, patterns, overviews and lists of fields. It held each bucket between bounds from its own list of lines, about a fifth of which were real logs.
Meanwhile it sent late lines, resent keys, deleted, added shards, set retentions, and killed or paused one node, two or all, on `shardlight up`.

Nine runs, five of them with small segments and one on 30 nodes, had 166 faults, 162 deletes and 34,527 answers. Two of those runs were at 94b82dd. No answer was wrong.
One 2 s deadline was passed by 122 ms, at a load of 84. With the check of a stored tally's row count planted out, the client found 20 wrong counts in 45 s.

### Overload

At 94b82dd the six scenes had the seeds 626635815, 831022310, 146696723, 447019348, 959859970 and 667160179, in the order of [their table](../storage/fleet-overload.md#the-overload-scenes-and-three-nodes), and 149,076 answers.
Nodes passed 1 GiB in two of them, and `ingest-nodes` served 41%. Neither cause was looked for. Two earlier runs of each scene, on an idle machine, had broken no rule:

| `NAME` | served, of capacity, in the first run | in the second | the worst overrun of a deadline under 2 s | a gateway's peak memory | a node's |
| --- | --- | --- | --- | --- | --- |
| `ingest-nodes` | 114% | 74% | 32 ms | 496 MiB | 829 MiB |
| `search-nodes` | 162% | 103% | 16 ms | 234 MiB | 369 MiB |
| `burst-nodes` | 74% | 60% | 52 ms | 494 MiB | 724 MiB |
| `ingest-gateways` | 85% | 95% | 79 ms | 363 MiB | 1,006 MiB |
| `search-gateways` | 102% | 76% | 81 ms | 319 MiB | 339 MiB |
| `burst-gateways` | 93% | 92% | 49 ms | 357 MiB | 935 MiB |

### Changes to tests

A model-made review checked these.

| change | is it as strict? |
| --- | --- |
| `TestASearchsMarksReachTheSecondPeerOfItsBarrier` (a13227b) | yes, and it now also requires that the second peer is lost. Two paths carry the mark, and it fails only without both. Other tests pin the search's own list. None of the package's fails without the barrier's overtaken marks alone |
| the planted "two lost replicas prove each other" | yes: the function still returns true. It is found in 4 seeds |
| the planted "a gateway keeps no marks" | it was not: it had come to drop the marks that peers hand on too. The narrow form is back (95233fd), and is found in 474 seeds |
| the planted bug in which a search does not say how many deletes it knows was dropped (837edba) | yes: the test of real processes that replaced it fails with that bug |
| the rest of 837edba | no: a backup may now have more than 576 lines, and a delete need be refused only if the test found three nodes to stop |
| no service is demanded after a move into a cut zone (5924ec8) | no, by need: it applies only with fewer than three zones, which `available` does not cover |
| a lasting full disk gets fresh ballast (7b8e7b2) | yes: the earlier pieces were smaller than the test meant. "The ballast is never given up" is found in 282 seeds |
| timeouts of 10 minutes for 1 (abb06ef), and 5 s for 3 (6b99e95) | for answers, yes. They now let slower searches pass, though neither was meant to assert a speed |
| the case "two disks lose the line" in the guarantees | it is honest, and wider than before. The cluster once had the repair's record, and does not hand it on, so this is a bound on what is kept and not evidence that nobody could have had. The same goes for 4,096 batches |

The tests for lost lines and for identity were also run on b2e3646. Each that can be built there fails there, though `TestRecoveredControlReusesNoNodeID` passed once in two runs: it gives new nodes only 2 s to join.
Those for slow disks, crash loops and full disks cannot be built there. The four `lasting/*` scenes break `recovers` on that release, one of them only with three nodes, but no `go test` plays them.
No test makes a search panic.

## Not covered

A process that is put back with its memory, incremental backups, the other ingest protocols, etcd's own fsync being slow or failing, torn sectors, and clusters of
over 30 nodes. After an ingest flood the steady questions cover up to 70 times as many lines as before it, so the check
of recovery is harsher than "the same load again".

## The second checker, with the new features

It ran 255 scenes over 3.9 million acknowledged lines, on up to 30 nodes, on a machine whose load was 50 to 160. Earlier runs had found [a tail that showed cold lines](../bugs/fixed/bug-tail-shows-cold-lines-after-repair.md)
and [zones that lost their replicas](../bugs/fixed/bug-zone-outages-move-replicas.md). Its rule on zones was first loosened to excuse the second, which was wrong, and is strict again.

This run missed 2 deadlines in 36,930, and reported two breaches. Each was then traced in its record, and neither was reproduced.

- **A partial answer lacked six lines.** Their batches were on a shard that it listed as missing. The checker goes by where each line was ever seen, and had seen these only in copies that resends made 37 s later.
- **A tail showed a line that was acknowledged 1.8 s before it began.** That write had been diverted during a cut, and the tail showed the home's copy, once. We infer that this copy arrived late, by TCP's retries. No log shows when it was stored.

The checker now excuses each of those only if it has seen the batch on the other shard, and six planted errors of those kinds are still caught.

## Restores, deferred commits and pieces of IDs

A later run added restores into a dataset, faults while a [commit is put off](../cluster/deferred-commit.md), rolling to cluster version 3, and pieces of IDs in merged segments.
It had 321 scenes and 4.8 million acknowledged lines, and found one wrong answer: [a retry that a growth repeated](../bugs/fixed/bug-growth-repeats-lines-dated-ahead.md).
With every core busy, it also missed 43 deadlines in 30,362. Under one fault, 84 reads in 18,041 were not complete, and 2 writes in 61,753 failed. [Later runs](crowded-runs.md) traced such reads and deadlines to a lack of processors.

`pause-builders` once got stuck at 10,000 lines a second, with three clusters on three cores: for 90 s no flush ended within the tool's 10 s. Alone on those cores, the same seed passed. [It lacked processors](crowded-runs.md#a-flush-that-did-not-end-for-90-s).

## Scenes with conditions

The `pair/*` scenes need `--nodes 9` or more. The scenes `archive-*`, `pairs-backup`, `*-builders`, `remote-*`, `sick-*` and `overload-*` run only if you name them, and the last two need a quiet machine.
The `remote-*` scenes add a second cluster, 80 ms away, and `fault apart` times a search of two such clusters.
