# 600 nodes with container-platform lines

**Decision.** [The headline](../docs/scale.md) is this run, at `95233fd`, although one of its nine gateways was faulty. It replaces [the run on plain lines](one-core-fleet.md),
whose code collapsed under load. A full-size run could be paid for only once more, and we spent it on the harder shape. Every figure is from a single run.

## Which shape

Plain lines would have shown whether the fleet had regained [the first engine's speed](one-core-fleet.md#against-the-first-engine). Container-platform lines are what the goal names,
and one core had completed none of their jobs before. A rehearsal on 30 machines completed all of them once it was warm, with a p50 of 90 ms and a p99 of 450.
Loading took 7.6 minutes, and left nothing for a second shape. So **600 machines with plain lines have not been measured on today's code.**

## The faulty gateway

We learnt of it only after the run. The bare fan-out had shown it before the first job was sent, but we had queued every phase ahead, to save time, and did not look.
**Read the floor for each gateway before going on, and replace a machine that fails it.** The load tool should also record which gateway took each job and each write.

| | the faulty gateway | the other eight |
| --- | --- | --- |
| bare fan-out: complete | 32 and 54% | 100% |
| its p50, ms | 2,003 and 1,306 | 43 to 55 |
| late bare pings | 2,407 | 0 to 56 |
| busy cores, of 8 | 2.6 | 1.5 to 3.2 |

It had idle cores, so the cause is probably its host or its network. It took a ninth of the jobs. In the calm stretch 5.4% of all jobs were missed, and the other eight logged one partial answer.

## Against the run before

The shapes differ, and this one costs a node about twice as much for each job.

| complete | `ca9faab`, plain | `95233fd`, container, with the faulty gateway |
| --- | --- | --- |
| calm; its p50 | 99.97%; 145 ms | 94.6%; 112 ms |
| the whole page | 17% | 88% |
| overload | none at 200 jobs/s | 79 a second at 300 |
| from 5 s after it | 23% | 96% |
| a zone cut; without power | 51%; 48% | 90%; 93% |
| the controller's zone cut | 4% | 70% |
| after all nodes lose power, twice | 40%, 57% | 84%, 73% |
| shard requests a job after that | about 1,075 | 621 to 625, the median of the logged jobs |

## What the records show

1. **Cold nodes are slow for half a minute.** The first 30 s, and the same time after each loss of power, had many partial answers on the sound gateways too.
   The median machine was about 53% busy then, against 41% when calm. The [page cache](page-cache.md) and the remembered matches start empty, which probably explains it.
2. **Expressions and substrings fail first.** Over the whole run about half of them were complete, against 79% of traces.
3. **The whole page takes two rounds.** Its logged jobs had a median of 1,222 shard requests. The hosts' values probably outgrow their first credit on every shard.
4. **A job moves 3.8 MB from the shards,** to return 0.4. The [first credit](credit.md) is counted in lines, and was chosen on lines a quarter of this size.
5. **Most partial answers under stress still list over 100 shards:** 110 of 170 with the controller's zone cut. The nodes were slow together then, so we cannot say that any healthy shard was listed.
6. **Two groups recur** among the answers that lacked a few shards: 26, 226 and 426, and 192, 392 and 592. With a zone down, the slowest group sets the result.

Five nodes were profiled for 10 s of the whole page. Each used 0.39 cores: 50% for counts, of which two thirds was matching, 18% for seals and merges, 6% for the transport and 6% for replication.

## What to try next

None of these has been tried.

1. Repeat the run with sound gateways, two cores a node, and both shapes.
2. Size the first credit in bytes, and give a field's values enough credit for one round.
3. Find what a restarted node spends its first half minute on.
4. Time an export from 600 shards through a sound gateway.

## The check

A 2% sample of the jobs took 4 to 6 minutes on 64 cores, after the fleet had been given up.
The final count was taken while the last senders were still catching up, so it shows no loss only to within 68,000 lines. Take it after the feeds have ended.
