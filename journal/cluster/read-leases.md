# The barrier against read leases

**Decision.** Reads keep the barrier. Leases were built, and one wrong clock can make them give a wrong answer.

## The problem

A barrier needs a second replica, so a search waits while two of a shard's three are paused. With 600 nodes that each pause 1% of the
time, in 200 groups of three, some shard is in that state 6% of the time. A barrier also costs two messages for each shard in each search.

A lease avoids both. When A serves C's barrier, it also promises that for a term its confirmations count only together with C's. Every
quorum then includes C, so C may answer alone. The price is that writes wait for C.

## What we built

cf6c8a8 adds leases to the real replica, quorum rule and router, and 4f04624 removes them. A lease is renewed four times a term. A holder
that keeps renewing cannot block a batch that it has fetched. Leases end when the grantor restarts, and a shrink does not commit while the
dropped member holds one. With sound clocks they passed the replica's random fault histories (750 of 1,500 seeds had them on).

| variant | term | held by |
| --- | --- | --- |
| short | 100 ms | replicas that are being searched |
| long | 1 s | the same |
| standing | 1 s | every replica, always. Only this is sure to outlast a pause of the other two |

## Measurements

30 nodes and shards in 3 zones, as processes on loopback with data in memory; 1,000 lines a second a shard, after 20,000 lines of history; 25
jobs a second for 30 s. Two runs of each, both shown. The machine had 32 cores and a load average near 100, so the clusters ran at raised
priority. Every job was complete and right. Pauses last 500 ms. A share of 4.5% gives these 10 groups the fleet's 6% of time with two paused.

```sh
go build -ldflags '-X github.com/shardlight/shardlight/internal/server/node.readLeases=standing' ./cmd/shardlight   # at cf6c8a8
./shardlight up --dir d --nodes 30 --zones 3 &
go run ./tools/load run --cluster d/cluster.json --out r --history 20s --rate 30000 --searches 25 --duration 30s --pauses 0.01:500ms
```

| | barrier | short | long | standing |
| --- | --- | --- | --- | --- |
| **job p50, ms**, calm | 5.9, 5.5 | 5.7, 5.7 | 5.8, 6.0 | 5.2, 4.9 |
| **job p99, ms**, calm | 13, 13 | 17, 15 | 18, 14 | 12, 11 |
| 1% of requests stall | 19, 25 | 18, 18 | 18, 18 | 17, 19 |
| nodes paused 1% of the time | 48, 15 | 33, 16 | 33, 14 | 18, 15 |
| nodes paused 4.5% | 316, 94 | 322, 19 | 260, 18 | **20, 18** |
| **acknowledgement p99, ms**, calm | 9, 8 | 10, 10 | 11, 10 | 11, 10 |
| nodes paused 1% | 11, 9 | 12, 11 | 40, 17 | **310, 310** |
| nodes paused 4.5% | 14, 10 | 58, 15 | 449, 425 | **469, 484** |
| **worst acknowledgement, ms**, in the 2 s after a node is killed | 12, 13 | 13, 47 | 624, 751 | 888, 606 |
| **CPU-ms a second a node**, calm | 37, 29 | 54, 47 | 35, 29 | 34, 28 |
| **packets a second a node**, calm, in the whole cluster | 305, 306 | 265, 268 | 203, 203 | 217, 217 |

A run has about 750 jobs and a dozen double pauses at most, so the 4.5% row is rough. These runs have no network delay, and a barrier
adds a round trip. They also predate d7a2f69, which lets a job's search and count share one barrier.

## Why the barrier stays

- **One clock can make a lease wrong.** Two tests at cf6c8a8 get a complete answer without a saved batch: in one the holder's clock
  freezes, and in the other the grantor's jumps. Checking the term on the gateway's clock would stop only the first. The second needs leases from
  both peers. We built neither, since both only add to the costs above.
- **It moves the wait to the writers, and makes it far more common.** Searches wait when two replicas pause together. With standing leases, writes
  wait when any one does. The goal for searches under pauses is 500 ms, which the barrier meets. The goal for acknowledgements is 50 ms, which
  standing leases miss six times over.
- **It saves a third of the packets, and little CPU**: 0 to 6%, less than the runs differ.

Standing leases are the better choice for someone who cares only for search latency under pauses, and trusts clocks.

We had hoped that a short term would keep the gain and bound the harm. It bounds the harm, but a lease that ends before the pause does
is no help, and renewing it 40 times a second costs more than the barriers did.
