# A remote cluster is one more source

**Decision.** A call with `cluster` numbers each remote after this cluster's shards. A remote is sent the messages that a node is sent, so the merge and [the driver of sums](one-way-to-sum.md) have no second path.
A round is one POST to any of the remote's gateways, which keep nothing between rounds. This entry is about the gateway that asks.

**Problem.** A company with two regions could not ask one question of all its logs. A cluster that is stretched over both loses shards with either.

## Options

| option | outcome |
| --- | --- |
| Ask each cluster's public API, and combine the answers | Not built. Percentiles, distinct counts and top lists do not combine from finished rows, and each kind of read would need a combiner of its own |
| Ask the remote's nodes directly | Not built. It needs their map, credentials and a route to each, and 600 replies would cross the link in place of one |
| A remote as a node in the scatter | Not built. The scatter hedges whatever is slow beside the other shards, and a remote always is. Its times would also count as this cluster's load |
| **A source beside the scatter** | Built: `fanout/remotes.go`. The link in `read/remote` hedges between the remote's gateways |

## Where a remote is not a shard

| difference | why |
| --- | --- |
| Equal keys are dropped only within a cluster | One file that is shipped to two clusters can have the same IDs in both. A `merge.Place` is a key and the number of clusters that follow, and a cursor holds one |
| Its first credit is a whole page, and 256 KiB for each list of values | An even share among 600 is a few lines, so every job would take several round trips |
| Second grants to shards do not wait for it | Otherwise a local second round would start 80 ms late |
| It gets no dictionary, known names or lists of diverted batches | Those describe this cluster's nodes. It settles its own batches, and a reply that gives any apart is refused |
| It can be partly missing | The verdict is the union of what all its replies lacked. A cursor keeps that by shard, so later pages name it too |
| A shard that it has given up on is named in the next request | A round has no state, so each would otherwise wait for that shard again |
| An export stops when it loses a shard | As with a local shard, the cursor then has the rest, and nothing is passed over |
| It tells of no progress | It has until 4/5 of the timeout, or a tenth of that for a late round. A shard's limit of 15 s would fail long counts that are going well |
| It is not trusted to keep to credit | A frame that is too large, malformed or no further on excludes it |

A call leaves admission's window once its own shards are done, and only their verdict counts there. The first version detached it, as for the archive. But if everybody's page asks all clusters, admission would then never learn a cost.

A call with a remote never shares an answer, since the remote must audit each caller. It gets no hints that need a probe, since "no line has this field" would be said of one cluster only.

`spansClusters` lists the reads that span, and any other refuses a remote with 400. It landed empty, and names were added once they agreed with the oracle.

## What the plan missed

- A page of over 16 MB that is delivered against its scan's order takes two scans. Both ends of the second can fall between equal keys, so it compares Places, and the keys that the first met are not enough.
- A call may read no local shard, as with `cluster=us`, or with a dataset that only the remote has. That would have divided by zero in the credit, and reset the fleet's record of hedges.
- A dataset need not exist here, so a misspelt one is refused only once every remote has said what it read.

## Measured

Two clusters of 3 nodes and 2 gateways shared 4 cores of a busy machine with the client. Each had 2.7 million lines and 3,500 hosts, no live ingest, and 1% of requests stalling for 500 ms.
A proxy added 80 ms to each round trip, and to connecting. It has no slow start, so a real link will be slower on a cold connection.
Each job is the page's overview of 500 lines, from nine kinds of query. It was asked of each cluster alone and of both, in random order and open loop. The lines and the total of every spanning answer matched those of the two others.

| jobs, and their rate | p99 of each alone, ms | the goal: the slower and 160 | both: p50, p99 | mean bytes on the link |
| --- | --- | --- | --- | --- |
| 400 at 8 a second | 25, 26 | 186 | 94, **180** | 56 KB |
| 700 at 20 | 24, 21 | 184 | 91, **122** | 53 KB |
| 700 at 20 | 18, 15 | 178 | 90, **103** | 55 KB |

The first run's 400 jobs took 400 rounds. Its slowest took one round trip more, which is what a new connection costs. The largest of 100 jobs moved 100 KB.

| fault, with a timeout of 2 s | the overview |
| --- | --- |
| One of the remote's gateways is paused | Complete, in 0.13 to 0.38 s |
| Both are paused | The local lines, with the remote named: 1.6 s at first, and 0.53 s once probes have failed |
| All of its nodes are paused | The same, in 1.2 s |

A call with no remote costs what it did. `BenchmarkGateway` made 49,540 allocations before and 49,580 after, and took 18.4 and 18.0 ms of CPU against 15.1 and 20.2. `BenchmarkStream` at 600 shards took 220 to 230 ns a line against 216 to 229.

## What is slow

A remote has one round open, so bulk goes at one frame for each round trip. An export of its lines ran at 12 MB/s, against 230 for local ones.
A statistic with 230,000 groups in each cluster took 3.0 s, against 0.7 s for one. So did `count by trace_id`, at 2.8 s against 0.3: with flat counts the leaders prove nothing across clusters, and every value is read.
Several open rounds over disjoint ranges should cure both, and were not tried. Larger frames would lose their compression, which ends at 2 MiB.

## Tests

`search/span_test.go` holds three clusters to the naive evaluator, and gives them equal keys. `span_faults_test.go` has a remote that is cut off, busy, flooding or stalling, on a fake clock, and counts round trips.
Six planted bugs, in ties, gaps and stopping exports, each failed one of them. `testing/spanning` compares two real clusters with one that holds all their lines.

## What an independent tester found

The tester ran up to three real clusters on loopback, beside one that held all their 77,000 lines.

| tried | outcome |
| --- | --- |
| About 1,500 drawn reads of 11 kinds, and 20 of LogQL, against that one cluster | They agreed, but for which line is a pattern's sample |
| A remote that is cut off, silent, paused, short of shards, of 0.6.0, half upgraded, or without its archive | Each read was partial, and named it. A cluster with two names was refused |
| 191 reads of several rounds, over a link that was cut six times a second | The 96 that were complete were right, and the rest were partial |
| Exports across cuts and pauses, tails across cuts and a restart, and pages through equal keys | No line was lost or repeated |
| Seven kinds of token against a secure remote, the audits, alert rules, saved searches, the terminal, the tools and the page | As the manual says, but a remote's 403 did not say which remote |
| 1,200 clients with `cluster=*`, on two clusters that name each other and share 10 cores with them | 37% complete and right, 18% with a busy cluster named, and 44% refused |
| A remote with an unacknowledged loss | Searches and sums were partial, but [a tail was not](../bugs/fixed/bug-spanning-tail-drops-doubt.md) |
| LogQL with a tenant | [The header was ignored](../bugs/fixed/bug-loki-tenant-ignored-in-remote.md) if the asker had only `default` |

Both bugs lay where a fact about this cluster stood in for one about all of them. These were left as they are:

- A relative range goes by the asker's clock. If a remote's senders are 10 minutes off, the last 5 minutes have none of their new lines, and the answer is complete.
- A search's cursor knows a remote by its name, so it goes on if another cluster takes over the URL.
- `cluster=*` with a `dataset` gets 403 if any remote's token may not read that name, even if only this cluster has it.
- The `earlier` and `later` of the agents' `context` name an ID and no cluster. If a cut falls between copies of one line, the next call has all the copies.
