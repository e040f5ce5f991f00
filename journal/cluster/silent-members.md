# Whose word drops a member

**Decision.** Control drops a member only when both of its fellows have reported, for a second, that it does not answer them, or when
the member says that its own disk is failing. A controller that misses many nodes which their peers still hear doubts itself.
A new controller acts as soon as every member is heard or missed by its peers.

## The problem

On 600 machines, the controller's zone was cut off link by link. The controller stopped hearing one healthy zone while it still had etcd, and
shrank 354 shards onto its own zone and one other. When the cut was whole, each of those had one member of two in reach: 27% of jobs were complete.
The earlier rule timed a silence only while the other two members were heard, which covers a cut that comes all at once and no other.

A shrink is safe for the data and not for availability: it turns two of three into two of two.

## Options

| option | outcome |
| --- | --- |
| wait longer | only reasoned about. A cut can spread more slowly than any wait, and a longer one widens the window in which a restart beside a dead peer strands a shard |
| stop when many nodes are silent | only reasoned about, as the sole rule. A dead zone looks the same and must be shrunk around, and a spreading cut does its harm before any threshold |
| one fellow agrees | planted in the simulation, and found. The fellow inside the cut agrees with the controller |
| gateways vote | only reasoned about. A member that no fellow reaches passes no barrier, so a gateway adds nothing, and one inside the cut would vote wrongly |
| both fellows agree | kept. A cut around one zone never parts the two members outside it, so neither can be dropped, in any order of links |

The evidence is one byte in each report, from the pulls and barriers that are sent anyway. An open connection would have been weaker
evidence: a replica can be stuck behind a socket that still answers pings.

Doubt about the observer is a second line, for a fellow that times out under load during a cut. It counts only silent nodes that a peer
hears, so a zone that is really dead raises it only for the second or two before the peers notice.

The price is that a node which reaches its peers and not control is never replaced. It works, and `status` names it.

## The successor

It waited 8 s for stragglers whenever any node was silent, and a cut zone always is. With 4 s for the nodes to find it and 3 s of silence, shards shrank 15 s after the cut.
The wait now ends when no member is unaccounted for. On 18 nodes under the fault tool, shards shrank 3 to 4 s after the election and 6 to 7 s after the last link was cut (two cuts; logs read to the second).

## What else turned up

- **The first version trusted a member that was up.** One simulated history in 2,500 had a node take up an epoch just as its link to control failed. Its
  last report was of the old epoch, and it was dropped "on its own word". That needs a wait shorter than the default, or a one-way cut. The fellows are now asked in that case too.
- **A commit could start a needless copy.** Members report a new epoch a round late, so both of a pair looked out, and "a shard that takes no writes waits for
  nobody" began a copy to another node, even in an outage. It happened whenever the half-second round of copies fell in that gap. The planner's test of spreading cuts found it.
- **Outages made nodes look unreliable.** Three silences in 5 minutes shun a node, so a zone that was cut off, lost power and was cut off again would not have been taken back, but
  copied elsewhere. This was found by reading. The fleet run had such a series before it stayed at 32% complete, but we do not know that this was the cause.

## Power lost everywhere

102 nodes in 3 zones ran on one busy machine (load average 60 to 90 on 32 cores), with their files in memory, 18,000 lines a shard, and 8 jobs a second. Three times in 90 s all were killed, and 5 s later
started over 3 s in a random order. Killing leaves the page cache warm, so this times the protocol and not cold disks.

| | before | first | second | third |
| --- | --- | --- | --- | --- |
| healthy after the last start, s | | 0.9 | 1.8 | 1.1 |
| jobs complete, from about 7 s after it to 22 s | | 98 of 98 | 127 of 127 | 128 of 128 |
| p50 in the first 4 s of that, and in the rest, ms | 49 | 33, 50 | 76, 126 | 20, 29 |

No shard changed its members or started a copy. The spread of the times is the machine's other work.

With 1,000 nodes, the heartbeats and ten rounds of planning take the controller 6 ms a second, sockets aside (`BenchmarkSecond`). The whole map is 67 KB, and a heartbeat 56 bytes.
