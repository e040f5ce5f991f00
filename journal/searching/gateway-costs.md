# What a shard costs a gateway

**Decisions.** Absent fields cost no call, packed counts are summed with vectors, each sector's requests leave as they are encoded, and a busy cluster's first rounds leave in trains. The limits grow with the shards.
**The goals of 12 µs a shard and 10% of second rounds are missed.** On [the fleet](../testing/where-the-time-goes.md) the gateways were half idle, so the time went to [the tail](../replaced/standbys.md) instead.

## Processor time

`BenchmarkGateway` replays a shard of 3.6 million container lines 600 times, without TLS or relays. These are µs for a job and shard on a Xeon at 2.8 GHz, from one profile of the gateway's own goroutines.

| part | before | the floor, by arithmetic |
| --- | --- | --- |
| choosing replicas, and encoding requests | 4.0 | 0.5: a copy of 500 bytes, and a few fields |
| reading and decoding replies | 6.2 | 1.5 for 2 kB through the kernel |
| checking and summing packed counts | 4.1 | 1 |
| expanding and merging lines | 3.0 | 1.5 |
| histograms, lists and summaries | 3.6 | 1 |
| the collector, writes and the rest | 5.8 | 0.5 |
| in all | 26.7 | 6 |

TLS and compressing the page for the client add about 5 µs to that floor. So 12 µs is the floor itself, on this processor.

| change | gain by itself |
| --- | --- |
| AVX2 sums a group of eight counts | checking and summing 4,000 hosts took 3.9 µs, against 6.2. In the profile, summing fell from 3.4 µs a shard to 1.3 |
| The codec remembers the next field's number, so the test for an absent field is inlined | decoding a reply's parts fell from about 4 µs to 3 in the profile. Every member's messages gain |
| Each sector leaves as it is encoded | no CPU. By arithmetic the mean request leaves 1.6 ms sooner at 477 shards. Not measured |

On 36 real nodes with 600 shards of 1,800 lines, TLS, relays and 6.6 jobs a second, two gateways took turns. Less their idle time, the old one took 56 and 59 µs, and the new one 43 and 50.
Those figures are twice the benchmark's. The machine was crowded, jobs were traced, and one core of cold caches served them.

What is left is flat, and much of it looks like cache misses: a reply becomes 2 kB of structs in fresh memory, which another goroutine then reads. Reusing those might save 3 µs. It needs a rule for when no table points into them, and was not tried.
Expanding only the frames with a winning line was not built either. It would move that work to after the last reply.

## Trains

These shared little on the fleet, and have [been rebuilt](packets-under-load.md).

At 300 jobs a second, a third of a fleet machine's busy time was system calls and tunnels. While the slowest shard has a backlog, a gateway now holds first rounds for half of that, up to 16 ms, if another search is likely to come meanwhile.
They then share the packets to a relay and from it, and their barriers.

36 nodes on ten cores took 62 jobs a second for rare IDs, which is one gateway's share of 500. The wait was forced to 16 ms. These are three alternating runs of 6 s.

| | without | with |
| --- | --- | --- |
| the nodes' writes, in thousands | 69.0, 69.2, 68.7 | 59.3, 59.3, 59.1 |
| their CPU-s | 21.1, 21.4, 21.5 | 20.7, 21.1, 20.2 |
| p50 ms | 82, 77, 84 | 85, 99, 83 |

So it saves 14% of the packets, and 3% of the CPU on loopback. On the fleet's tunnels that should be about 5%. Fewer, larger gateways would gain more. One relay for all gateways would too, but it would have 30,000 packets a second.

## Bytes and second rounds

The fleet's calm jobs moved 1.57 MB at 477 shards, and 24% took a second round. We sorted those 1,745 jobs by their rate of matches.

| matches | share of jobs | with a second round | shards asked again | MB |
| --- | --- | --- | --- | --- |
| under 3 a second | 33% | 0.3% | | 0.1 |
| 3 to 3,000 a second | 35% | 17% | 1 to 100 | 1.5 |
| over 3,000 a second | 27% | 49% | about 15 | 3.2 |
| one host's | 5% | 99% | about 80 | 3.0 |

The jobs that most often take a second round already move the most, so a wider [reach](stragglers-and-lulls.md) would trade one goal for the other. And few of those rounds cost time: they begin when seven shards in eight have answered, and were on the critical path for 0.4 ms of the median job.
The slowest 1% did wait 263 ms for them, since they went back to the machine that had just been slow. Such a round is now [raced](../replaced/standbys.md) at once. The reach was left alone.

## Limits

| limit | before | now, at 600 shards | at 2,000 |
| --- | --- | --- | --- |
| the default pool | 320 MiB | 320 MiB | 1,066 MiB, or a quarter of the memory limit |
| the most searches at once, by requests | 54; 16 at 2,000 | 109 | 109 |
| values in a dictionary | 16,384 | 19,200 | 64,000 |

The window still starts at 32 searches, and grows only while they are quick. These sizes are by arithmetic, and have not been run under load at 2,000 shards.
A light run there found that the pool had not grown: we had read the runtime's limit, which a gateway lowers to its own budget. It is now read at the start.
