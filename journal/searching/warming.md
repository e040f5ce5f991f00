# Warm a restarted node by reading in order

**Decision.** A node that starts reads its replicas' newest segments from end to end, into the system's page cache. Its replies say that it is warming,
and gateways prefer its peers meanwhile. [Overload](../../docs/overload.md#a-node) has the bounds.

## The problem

600 machines took about 30 s to recover from a loss of all power. An earlier study, on a quick and idle disk, had blamed the node's own empty caches,
so the plan was to run sample searches at the start. A profile on a disk that other programs shared showed something else: the node was nearly idle, waiting for the disk.
In 14 s its searches fetched 410 to 540 MB of the 740 MB that it held, a few pages at a time. The same disk read 500 MB in order in one second.

## The runs

Three nodes of one core, with 3.6 million container lines a shard, and 80 jobs a second. The gateway and the load tool shared the nodes' cores. All three were killed, their files were
dropped with `posix_fadvise`, and jobs began a second after they were started. The runs were in the order without, with, with, without. The disk's other load varied.

| second | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 5 | 5 to 8 | 8 to 11 | 11 to 14 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without: p50 ms | 1,227; 1,048 | 571; 514 | 340; 89 | 353; 138 | 299; 38 | 428; 18 | 245; 15 |
| without: jobs not whole | 56; 19 | 81; 71 | 51; 16 | 95; 39 | 138; 17 | 44; 0 | 22; 0 |
| **with: p50 ms** | 496; 164 | 67; 27 | 24; 24 | 19; 14 | 17; 16 | 15; 14 | 14; 9 |
| **with: jobs not whole** | 49; 4 | 2; 0 | 0 | 0 | 0 | 0 | 0 |

## The options

Only the first was built.

| option | outcome |
| --- | --- |
| **read whole segments** | It knows nothing of the format or of the queries. It reads up to twice what searches would, and about ten times as fast |
| run sample searches | They read at random too, and fill the node's own cache with what nobody may ask. That cache fills within the first seconds of real jobs |
| save recent queries, or a list of hot pages, for the next start | It would put engineers' queries on every disk, or need a new file whose pages change with each merge |
| refuse searches until warm | With every node cold, nobody would answer |

A node does not know which of its replicas the gateways prefer, so it goes by which is being searched. On a disk of 125 MB/s that one's 240 MB would take 2 s, and all three 6 s.
That was not measured. When one node of the three restarted cold under 60 jobs a second, every job was whole, and the slowest took 360 ms. A test shows the gateway's part: `TestAWarmingNodeIsAskedOnlyIfNoOtherCanAnswer`.
