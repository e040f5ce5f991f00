# How a cluster answers another

[A remote is one more source](several-clusters.md) of the asker's merge and sums. This entry is about the gateway that answers, the name `shardlight_cluster`, and tails. [The format](../../docs/formats/source.md) has the fields.
Options marked "not built" were rejected by reasoning, and have no measurements.

## A round is an ordinary call

**Decision.** Each round is admitted, audited and given a deadline like any read, and makes one pass of the usual merge or driver. It keeps nothing, so a hedge is the same request to another gateway.
Its messages are rebuilt from the few fields that another cluster may set, and not checked and passed on. A field that is added later is then dropped, and cannot reach the nodes unchecked.

**The invariant** is that a reply's `Missing` has every shard whose lines any part of it may lack. One function gives that verdict, over all the parts.

| case | what it does, and why |
| --- | --- |
| A shard is too slow for a scan | It holds the watermark back, and is not missing. Naming it would make a later round's whole answer partial |
| A sum runs out of time | 429, and no numbers. A reply with every shard missing would be safe for the verdict, but an optional pass could replace a right answer with it |
| A count is not ready when the lines are | The lines wait for as long again as they took, or 100 ms. Then the count is put off. Putting it off at once would cost a second round trip for most pages |
| A shard has more values than its credit | The recount runs here, where a round takes a millisecond and not 80 |
| A shard has more templates than its credit | No recount. Only the asker can fold templates into patterns, since it has every cluster's |
| A page of cells | One range of 3 MiB is summed, and not the usual 36, since at most 1 MiB is sent. The nodes count again for each page, because only a first page has their diverted batches |
| Only the leading groups are wanted | That passes through if the result fits one page, and otherwise the reply is "many cells". Across pages it would need a cut-off that single-page shards do not send |
| Samples of patterns | It asks 8 shards, then 64, and so on, since it no longer knows which has a rare pattern |

Admission learns costs by kind of read. One kind for all rounds would mix searches with statistics, so a round counts as the local read that it resembles.

## `shardlight_cluster`

| option | outcome |
| --- | --- |
| Store it in each line | Not built. Old lines lack it, and two askers may have different names for one cluster |
| Bind it where the query is parsed | Not built. The remotes need the unbound plan, and plans are derived in a dozen places |
| **Bind it where a request leaves for a node** | Built: `msg.Origin`, in `Fanout.request`. Searches, tails, probes and samples all pass there |

A test of the field is decided at the gateway, so the nodes' indexes still serve the rest of the filter. A group needs a stage on the nodes.
Run on each line, that took 40 to 44 ms for a histogram of 600,000 lines in `BenchmarkCountByOrigin`. A count now skips it in tables where no line has such a field, as it does for `dataset`, and takes 0.8 to 1.6 ms. Three traps turned up:

- A delete counts through the gateway, but then runs on the nodes as text. `-shardlight_cluster:eu` would have counted nothing and deleted everything. Deletes and rules refuse the field.
- `name=value` also matches as text, so a line's message could have passed for its origin. For this name it does not.
- The ceilings of sums need a plan with no stage. The asker would have asked for them, and the nodes sent other cells.

## Sorted lines

One file that is shipped to two clusters gives two lines at one place in the order, and the next round begins strictly after a place.
A byte for the cluster in each place would have needed a different start for each source. Now a ranking keeps all the lines of a place or none, and nodes are unchanged.

## Tails

**Decision.** Each cluster runs an ordinary tail, and the asker passes on their rounds whole. Its cursor joins theirs. A cluster's place moves only once that round's lines are written, so a round that breaks off comes again, and no line repeats.

| option | outcome |
| --- | --- |
| A remote as one more shard of the tail | Not built. A shard's place is positions in its replicas' logs, and a cluster has no such log |
| Poll the remote in rounds | Not built. Each poll would be a new connection that asks every shard, with a cursor of up to 150 KB each way, and an audit entry |
| **One stream from each cluster** | Built: `explore/tail_clusters.go`. The remote's shared polls serve it |

A cluster that cannot be reached at the start has no cursor, so its place is the time when the tail began. It is later rewound to then, which can show a few seconds of earlier lines, but loses none without a gap.
The trap is a remote that is only slow. It would begin at its own end, after the first checkpoint had promised its lines. So a first attempt that takes over 1 s is dropped, and the next rewinds.

A remote knows only what the caller could read when the stream began. The asker therefore chooses the clusters again before each round that moves a place, and ends the connection if the choice has changed.

## Tests

`search/source_test.go` pages scans, counts and cells under random credit, with diverted batches, and holds each kind of round to naming a silent shard. `FuzzSource` sends it any bytes.
`testing/spanning` has sorted lines and context against the oracle, a tail over a link that is cut, and a role that loses its remote during a tail.
