# Checking the promises on real processes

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

## Not covered

Retention, backup, the other ingest protocols, etcd's own fsync being slow or failing, torn sectors, and clusters of
over 30 nodes. After an ingest flood the steady questions cover up to 70 times as many lines as before it, so the check
of recovery is harsher than "the same load again".
