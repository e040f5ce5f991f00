# Growing from 3 nodes to 30

**Decision.** [Adding shards](adding-shards.md) is documented as a way to take and search more lines, and not to serve more jobs. Ten times the nodes gave 7.6 times the ingest,
and 1.5 times the jobs on the same lines. A growth has a model of its own, and a line's size is a stage.

## The run

One run, at 5924ec8. The 30 nodes and the one control member were virtual machines with one core, in three zones. Three gateways had 6 cores each, and the load had 8.
The round trip was 3 ms or more, through software tunnels that use the same cores. All lines were plain.

```sh
common="--url $URLS --compress --shape plain"
load backfill $common --seed 4101 --epoch $BEFORE --rate 4000 --bad-clocks=false --connections 24 --out a
load search   $common --seed 4101 --epoch $BEFORE --rate 4000 --bad-clocks=false --fields=false --duration 8s --start $SOON --searches 150 --out b
load run      $common --seed 4102 --rate 6000 --history 30s --duration 55s --searches 10 --fields=false &
shardlight admin shards 30 --yes
# Then backfill and search again: seed 4103 at --rate 4000, and 4104 at 22000, with 200 or more connections and epochs hours ahead.
```

The later histories are dated ahead because keyed requests from before the change stay on the old shards.

| second | during `load run` |
| --- | --- |
| 6 | 27 nodes start |
| 13 to 23 | an old node is without power |
| 14 | `admin shards 30 --yes` |
| 19 to 21 | control is without power |
| 24 | the command returns. The growth had waited for the old node |
| 36 to 42 | a new node is paused |

- All 582 jobs were complete, with a p99 of 47 ms, and none of their 1,164 answers differed from the oracle's. All 1,650 requests were acknowledged, with a p99 of 19 ms.
- The count equalled what was acknowledged: 7,757,211 after the growth, and 54,919,081 at the end.
- Of the last history's errors, each shard had 51,962 to 61,806, around a mean of 55,700. Of the smaller one's, 8,540 to 11,522.

| | 3 and 3 | 30 and 30 | gain |
| --- | --- | --- | --- |
| lines saved a second | 157,709, for 46 s | 1,196,822, for 33 s | 7.6x, of a possible 10 |
| jobs a second on 7.2 million lines, all complete | 150, and not 225 | 225, and not 340 | 1.5x; the steps allow 1 to 2.3 |
| lines searched at 150 jobs a second | 7.2 million, p99 235 ms | 39.9 million, p99 904 ms | 5.5x, with a longer wait |

The rates rose in order with one seed, so later steps may repeat the queries of earlier ones, on both sides. Those answers were checked only for order, range and shards.

I expected more jobs. But each node still answers every job, and its cost hardly falls with its lines. Dividing a core by the rates above gives 4 to 7 ms a job at 2.4 million lines
a shard, and 3 to 4 ms at 240,000. On the largest history the nodes' cores were 85 to 100% busy at 225 a second, and the gateways' about 20%. That cost was not profiled.
During the ingest the median machine was 85% busy and the busiest 99%, so the slowest machines probably set the pace.

The load tool had to change first: it called every answer wrong that named more shards than it had seen at the start. It now asks the gateways again.

## The model

`shardmap/growth_model_test.go` explores one shard growing to two, with one keyed batch, two fences and one rollback. A gateway may act on any map ever published.
The map's transitions are the real ones, and the replicas are abstract. With the batch dated between the fences, and after both, it has 115,156 and 123,402 states.
The batch is never on both shards, and no stale gateway gets a complete answer. Without any one of eight rules it gives a counterexample:

```sh
go test ./internal/model/shardmap -run 'BreaksAGrowth|EachOfItsRules' -v
```

Adding a second shard to the [replication model](replication.md) was only reasoned about. That has 111 million states already, and to it a fence is just an epoch.
So neither model has a move during a growth, which the simulation covers.

The model assumes that control drops a node's report before that node runs on an older disk. Writing it showed why: a node could otherwise survey, go back to before the fence, hear from
a peer that has no fence yet, and take a stale write. That needs a rollback and a restart within the fence's 2 s, unseen by control, and then costs one unacknowledged batch counted twice.

## A line's size

`| size` makes the field `line_bytes`, so `* | size | stats sum(line_bytes) by service` ranks services. Only that was built.

| option | why not |
| --- | --- |
| A stored column | Quick to sum, but every line would pay for it on disk and at ingest, and stored data would need converting |
| A field that every line seems to have | Every path that reads a field would need the case, and the main job runs through those |
| A function, `bytes()` | It cannot filter, or give a percentile |

The stage reads every field of the matching lines, and was not timed. The size is that of the text, so a service whose lines compress well ranks higher than its share of the disk.

## Speed before and after

These figures are from commit 4ed6b19 or shortly before.

Ingest grows with the nodes. Jobs a second barely do, since every job asks every shard: more shards let the same jobs cover more lines.

| nodes and shards | plain lines saved a second | lines that a job covers | jobs a second, all complete | p99 then | the next rate tried |
| --- | --- | --- | --- | --- | --- |
| 3 | 158,000 | 7.2 million | 150 | 235 ms | 225: 80% complete |
| 30 | 1,197,000 | 7.3 million | 225 | 214 ms | 340: 69% |
| 30 | | 39.9 million | 150 | 904 ms | 225: 76% |

This is one run of one cluster, which grew under load. Each node is a virtual machine with one core, and their speeds differ by up to 2x. Three gateways have 6 cores each.
`load backfill --compress` gave the ingest, and `load search --fields=false` ran for 8 s at each rate, with no ingest or stalls beside it.
