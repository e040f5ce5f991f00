# Packets on the way to an acknowledgement

**Decision.** An acknowledgement's time on separate machines was mostly packets, so members send fewer.

## The problem

At [full size](../testing/fleet-run.md) the acknowledgement p99 was 68 ms, against 16 at a tenth of the size, with the same disks and round trip.
On that network each packet costs tens of microseconds, one after another, and bytes are cheap. Relays cut a gateway's
search packets. This is about the rest.

## The count

`fault fleet` with 33 nodes and 7 gateways, so that each link carries what it does in the fleet: TLS, a 2 ms round trip, an MTU of 60,000,
2,000 lines a second a shard, 50 jobs a second and no relays. A patch that we did not keep counted packets in the switch, by lane.
The figures are packets a second for each node, both ways, over 40 s. Ranges are over three alternating runs.

| cause | before (1a3bca3) | after (9deda35) | without waste |
| --- | --- | --- | --- |
| writes, confirmations and their pings | 79-80 | 65-66 | 60: a write, a confirmation and an ACK |
| clients' HTTP, searches included | 81-83 | 52-53 | |
| barriers | 120-125 | 114 | 100 |
| searches | 179-187 | 171-172 | |
| pulls | 5 | 5 | |
| control, mostly its members among themselves | 9 | 9 | |
| all | 473-488 | 416-417 | |
| of which bare ACKs | 131-135 | 105-106 | |
| of which pings and pongs | 10 | 6 | |

A node that we sampled fetched no batch, for a barrier or a pull, and hedged about 1% of its barriers. A link is never idle for long enough to send a TCP keepalive.

## What changed

- **TLS sent a packet for each 16 KiB**, and each drew an ACK. A larger write now corks the socket. The load tool's senders do the same,
  which is nearly all of the gain in HTTP. That is a change to the workload's packets, not to the product.
- **Linux stops delaying ACKs** whenever one has waited 40 ms in vain. Each write now turns the delay back on, which halves the barriers' ACKs.
  We feared that a dozen small replies would then fill the congestion window and stall. They did not, with 15 or 30, under CUBIC or with 15 under BBR.
- **Pings left together.** One ticker served a whole pool, so a gateway pinged about 200 nodes at once, twice a second. Each link now
  has its own timer, set at random and as late as the limit on silence allows.

That switch charges nothing for a packet, so these runs cannot show a gain in time, and do not. Acknowledgement p99 was 33, 21 and 21 ms before,
and 38, 23 and 23 after. On 12 nodes, two runs each, the members' changes alone gave 12.9 and 15.0 ms against 13.7 and 15.5, and the senders'
alone 15.1 and 15.0.

## What we left

| idea | why not |
| --- | --- |
| a barrier asks one peer first | It always did |
| several shards' barriers in one packet | A node is searched for one of its three shards, so there is nothing to share: 3,302 barriers against 10 and 45 |
| no ACK for a confirmation | A link carries 3 writes a second, and Linux waits only 40 ms for one to ride on |
| writing to two members, and letting the third pull | It saves a third, but waits for the slower of two, and the third's barriers would fetch. Not built |
| [read leases](../cluster/read-leases.md) | They move the wait to the writers |

On 12 nodes we counted 71 barriers for 50 jobs, and took that for waste. It was the small cluster: below 32 shards a search does not wait for its count.

## Waits inside a node

There is no linger: a sync starts as soon as a batch is appended. We timed 12,000 writes, on six nodes and a quiet disk, in one run.

| step | p50 ms | p99 ms | worst ms |
| --- | --- | --- | --- |
| append, with the memory table's merges | 0.13 | 2.3 | 5.4 |
| log write and sync | 1.0 | 2.6 | 38 |
| the log's rewrite after a seal, 60 times in all | 5.1 | 21 | 21 |
| deleting merged files, 18 times | 0.12 | 0.5 | 0.5 |
| arrival to confirmation | 1.5 | 3.9 | 39 |

The rewrite and the deletions hold the lock that a confirmation needs, but too seldom to reach its p99. We left them there.
