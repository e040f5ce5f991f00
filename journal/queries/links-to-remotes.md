# The link to a remote cluster

**Decision.** `read/remote` keeps a connection to each of a remote's gateways, probes them each second, and hedges a round between them. It also decides what a caller may read there, and holds an answer to one name for each cluster.
[A remote is one more source](several-clusters.md) of the merge, so the rest of a gateway sees only `Choose` and `Ask`.

## Who may read what

A caller's roles are usually added up: datasets here, clusters there. That is wrong for remotes. With `{read: [default], clusters: [us]}` and `{read: [pay]}`, the sums would allow `pay` in `us`, which neither role does.
So `Access.Remotes` has the datasets for each remote, and `Ask` itself writes them into the request, where no read can forget to.

A team's alert rule that names a remote at first kept the operator from taking that remote away: `apply` refuses a change that spoils another entry, and a file cannot change teams' rules. The rule now fails instead, and says why.

## One name for each cluster

Two names for one cluster would count its lines twice. One name whose URLs lead to two would lose half of them, and call that complete.

| where to check | outcome |
| --- | --- |
| In `apply` | Only equal URLs. Control may have no route to the remote, and has no token |
| When a call chooses, by the probes' cluster IDs | Kept: 400, and a line in `status`. It knows nothing for the first second |
| At each reply, against the call's other replies | Kept. It is the one that cannot be wrong: the second name is missing from the answer |

## Slow and silent gateways

A round is hedged at the 95th percentile of the last 64, no sooner than a round trip and 50 ms, and no later than a quarter of its budget. A gateway that fails or is overtaken goes last for 5 s.
`base/failover` was not reused. It never races a request, and judges a server by a probe, which a gateway with stuck searches answers.

A cut link would make every answer wait for most of its deadline. Refusing at once while the probes fail would instead go on refusing for a second after the cut. So a round is always sent, and waits only 200 ms and four round trips if no probe is answered.
Probes overlap, so that one which began in a cut does not hide its end.

One remote may have 256 open requests, 8 MiB in a reply, and 64 MiB in unfinished ones. A reply is unpacked whole, by a shared decoder. A stream decoder for each request would have let a remote hold 256 windows of 8 MiB.

## The goal: the slower cluster's p99 and two round trips, in under 1 MB

`fault apart` puts two clusters of 3 nodes in network namespaces, with TLS, 80 ms between them, and packets of 1,500 bytes. So TCP's own windows count, which they do not behind a proxy that adds delay.
Each had 1.8 million lines, with no live ingest and no stalls. All processes shared 3 cores of a busy machine.
A job is the page's overview. It is asked of each cluster and of both, one at a time, and only the first way to ask it is timed. The lines, the histogram and the fields' totals of both equalled the sums of the two, in all 1,500 jobs.

| TCP, and the pause before a job | timed jobs each way | p99 of each alone, ms | the goal | both: p50, p90, p99 | bytes on the link: p50, worst |
| --- | --- | --- | --- | --- | --- |
| BBR, none | 300 | 41, 36 | 201 | 108, 131, **158** | 31 kB, 69 kB |
| BBR, 0.7 s | 100 | 47, 49 | 209 | 121, 143, **165** | 34 kB, 67 kB |
| Reno, 0.7 s | 100 | 55, 64 | 224 | 186, 270, **330: missed** | 35 kB, 60 kB |

The last two ran at the same time. The bytes count both ways, with headers and probes.

**The miss is TCP's slow start.** Our first runs met the goal with any pause, and we nearly stopped there. But the machine uses BBR. Reno, like the usual CUBIC, goes back to 10 packets after an idle 300 ms or so. Then one round trip carries 14 kB, two 43 kB, and three 100 kB.
So the cure is fewer bytes. These had Reno, the pause, one seed, 360,000 lines in each cluster and 40 timed jobs:

| the reply | bytes: p90, worst | both: p90, p99 |
| --- | --- | --- |
| Not compressed | 227 kB, 248 kB | 346, 355 |
| Its lines in S2, as from a node | 61 kB, 70 kB | 260, 268 |
| **All of it in zstd** | 38 kB, 64 kB | **181**, 254 |

That saves a round trip for a usual page, and none for the largest. It costs the remote's gateway one of its 64 places for compressed replies.

| not built | why |
| --- | --- |
| Asking for BBR on the socket | Many machines have not loaded it, or allow it only to root |
| Padded probes, to keep the window open | They would have to send a page every 300 ms, from every gateway to every gateway |
| One reply over several connections | It needs state between requests |

On the answering gateways, BBR meets the goal. `net.ipv4.tcp_slow_start_after_idle=0` should help too, and was not measured.

## The proof

**The oracle.** `testing/spanning` fills two real clusters, and a third with the lines of both. Each line has its origin in a field, which stands for `shardlight_cluster` in the third. The clusters favour different values, so that neither's leaders are those of both.
It drew 300 questions for each of 11 kinds of read on 6,000 lines, and 30 on 60,000. All agree.
Seven disagreed at first, through a mistake in the test: no filter narrows a list of field names, so the third cluster cannot stand for one of the two.

**The fault tool.** A second judge for two clusters would have doubled the checker. Instead the remote's shards are numbered after the cluster's own, and every rule applies as it stands. Two rules are new: the summary must follow from the clusters' verdicts, and while the remote is out an answer must still have every local shard.
The scenes `remote-*` cut the link both ways and each way, lose packets, and kill or pause one or all of the remote's gateways or nodes.
Three rounds of all 13 scenes had 42 faults and 13,000 answers, and broke no rule. While the remote was out, 2,500 answers owed all the local lines, and had them. It was searched again within 1.4 s of each fault's end, or of its own recovery.
The planted bugs `hopeful-remote` and `unhedged-remote` are caught. Tails and the agents' tools stay within one cluster in these scenes.
