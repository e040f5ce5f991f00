# Figures that were taken only with the first storage engine

**Decision.** The manual gives only figures of today's product. These were measured with the engine of format version 1, and have not been
repeated, so they are kept here. They show how the protocol behaved, and say nothing of the present engine's speed.

## The longest run of the fault tool

This run is of a099c85, which has the storage engine of format version 1. It has not been repeated at this length with the present engine.
It had 22 cores of the same kind of machine, and ext4 disks held in memory. Five clusters of 3 to 7 nodes shared 10 cores, and one with relays had 12 to itself.
Each cluster took about 10,000 lines and 40 questions a second.

```sh
taskset -c 12-21 go run ./tools/fault run --out /dev/shm/small --real-disks --scenes 20    # five at a time
taskset -c 0-11 go run ./tools/fault run --out /dev/shm/relay --real-disks --scenes 20 --nodes 30 --machines 3
```

Some rounds were shorter, and some used `--faults`, so that every scene but the overloads was played. The table covers all 64.

| | |
| --- | --- |
| faults | 1,461, in 985 scenes; 230 of them with relays |
| answers checked | 390,232, with 41.6 million lines |
| lines acknowledged | 59.2 million: 9.5 million read back one by one, and the rest counted by batch |
| lost, wrong, repeated or out of order | none |
| `available` | never broken. 114,056 answers had to be complete during a fault, and were |
| deadlines of 2 s or more | none passed by a gateway that was up |
| deadlines of 3 to 500 ms | 1,487 overrun within the tool's 100 ms allowance, by under 1 ms at the median and 55 ms at most |
| the tool's own stalls of over 10 ms | 223, of 14 ms at the median and 86 ms at most |
| a restarted node counts again | 0.13 s at the median and 0.41 s at most, of 29 |
| healthy after the last fault | 0.21 s at the median and 12 s at most, of 985 |
| healthy after a node died for good | 34.3 s at most, of 4 |

**Short deadlines are missed when cores are short.** With two 30-node clusters and the tool on 8 cores, 72 restarts of all nodes at once
missed 18 deadlines of 3 to 500 ms, by up to 0.38 s. No answer was wrong. With the gateways and the tool given priority on such cores,
24 restarts missed none. [The journal](../testing/fault-testing.md#was-it-the-machine) has the experiment.

On separate virtual machines, with TLS and the same engine, `fault record` ran twice through 19 real losses of power, of one machine up to
every node at once. No rule was broken in 61,876 answers and 14.6 million acknowledged lines. Those runs did not
check `available`. [Scale](../../docs/scale.md) has a run on 600 nodes.

## One node fails

Six nodes and six shards, as processes on loopback that share one ext4 disk and 32 cores of an AMD EPYC. Other
work was running, so the cluster had raised priority. Each shard held 11 million lines and took 2,000 a second, under 50
[jobs](../../docs/benchmarks.md#the-workload) a second. Every job was complete and right. Each cell gives three runs. All figures in this section are of
the storage engine of format version 1, and of jobs that asked only for lines and a histogram. They have not been repeated with the present engine.

```sh
shardlight up --dir d --nodes 6 &
until [ -e d/cluster.json ]; do sleep 1; done
run="go run ./tools/load run --cluster d/cluster.json --out r --rate 12000 --history 90m --request-lines 300"
$run --duration 100s --phase calm:25s:25s --wipe 50s:n1 \
     --pause 65s:15s:n2 --phase silent:65s:15s --kill 90s:n3 --phase restart:90s:5s
# and after starting up again with --no-restart:
$run --duration 45s --kill 25s:n4 --phase dead:25s:20s
```

| one node of the six is | acknowledgement p99, ms (goal: 50) | job p99, ms |
| --- | --- | --- |
| well | 12, 12, 16 | 16, 17, 16 |
| dead | 17, 16, 13 | 34, 24, 30 |
| silent, for 15 s | 15, 17, 11 | 31, 21, 20 |
| killed and started at once | 12, 101, 9 | 48, 108, 49 |

The last row covers 200 requests. An acknowledgement is no faster than the disk, and a separate process saw
its `fdatasync` take 40 to 160 ms about twice a minute. The restarted node was proven within 0.1 s of its start.

## Rebuilding

On such a cluster, at ordinary priority, one node is emptied. It rebuilt 742 to 745 MiB and was proven after 5.8 to 6.3 s, which is 124 to 134 MB/s
against a goal of 100. The goal for jobs is a p99 within twice the usual. Each cell gives three runs.

```sh
$run --duration 55s --phase calm:25s:20s --wipe 45s:n1 --phase rebuild:45s:10s
```

| | calm p99, ms | rebuild p99, ms | ratio |
| --- | --- | --- | --- |
| `--stall 0.01:500ms`, on 10 cores | 21, 19, 20 | 24, 24, 23 | 1.1 to 1.3: met |
| no stalls, on 32 cores | 7.9, 8.8, 8.1 | 25, 22, 18 | 2.2 to 3.2: missed |

The first row's cluster was restarted between runs, and its wipe came at 50 s. Without stalls there are no hedges, so the replica that takes over
had never been searched, and had to work out each popular query afresh. That happened whenever a node failed, with or without a rebuild.

## Backup

A backup of 5.0 million generated lines in 3 shards was 204 MB, with the storage engine of format version 1. On three nodes under
`up`, `shardlight backup` took 2.8 to 3.1 s and `shardlight restore` 2.7 to 3.2 s, in
three runs each.
