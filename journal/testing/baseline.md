# The baseline

**Decision.** Later speed is measured against `697ce89`: the first commit that did the
main job from start to finish. It was built with `go install ./cmd/shardlight` from a clone
outside the checkout, and driven by `tools/load` on a shared 32-core AMD EPYC.

| check | result at `697ce89` |
| --- | --- |
| `apache-access.log`: all lines, `Googlebot`, `" 404 "` | 10,000, 543 and 213, as grep counts, before and after a restart of the cluster |
| 12 nodes, 250,000 lines a shard, 50 jobs/s, live ingest, `--stall 0.01:500ms`, one node killed | 1,978 jobs, all complete, none wrong; p50 11.0 ms, p99 141 ms, worst 518 ms; hedges 1.95% |
| all three replicas of a shard paused | partial after 1.6 s of a 2 s deadline, naming the shards |
| one replica stale, another paused | complete and right: 60 of 60 lines |
| 600 nodes, 10,000 lines a shard, 10 jobs/s | 189 jobs, all complete, none wrong; p50 90 ms, p99 274 ms |

```sh
shardlight up --dir d --nodes 12 --stall 0.01:500ms --no-restart &
go run ./tools/load run --cluster d/cluster.json --out r --rate 1667 --duration 40s --kill 10s:n3
```

Its faults: the gateway reached 648 and 750 MB in those runs, and the hedging model's two
overload scenarios missed their marks, so `go test ./internal/read/scatter` fails there.

## Why not an earlier commit

`443357e` had every part, on a plain columnar engine with a word filter for each block. It gave
grep's counts and no wrong answer. But the 12-node run took 14 cores and completed 2% of its jobs,
and 600 nodes at 25 jobs/s completed none. We had expected any indexed engine to carry 250,000
lines a shard. It does not, once every job also counts its whole range for a histogram, which
cannot stop early. So the baseline already has the template engine, and gains over it leave out
that first and largest step.
