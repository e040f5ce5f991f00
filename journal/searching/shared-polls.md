# A gateway's tails share one poll

**Decision.** A poller with marks of its own asks each shard about all the tails' queries at once. Each tail works out from that reply
the one that it would have got by asking, and does ask where it cannot. So the poll only saves requests, and the cursor is as [it was](tail.md).

## The problem

100 tails on 600 shards made 66,000 requests a second, each with its barrier, snapshot and plan, whether or not a line had arrived.
Searches beside them took nine times as long. [The earlier decision](many-tails.md) against sharing had been measured on 3 shards.

## Options

| Option | Outcome |
| --- | --- |
| one stream of lines, which the gateway filters | not built: every line would cross the network to each gateway |
| one request that carries every tail's marks and lists | not built: it saves the barriers, but still encodes, decodes and lists for each tail on each shard |
| one position for all tails | not built: a slow reader would hold the others |
| **a poller with its own position, which tails use as a cache** | chosen |

A tail can use a reply if the poll began at or before its mark, and the replica would not have had to consult the tail's history.
The tests of the tail's model run a poll beside every round, and require that the derived reply equals the real one, byte for byte.

There is one poller for each list of datasets, so nodes restrict a poll as they do any request. A plan that is costly, or overflows its credit on most shards, is left out for 5 s.

## Numbers

30 nodes, control, a gateway and the load, all on three cores. 3,000 container lines a second. One tail in ten is `level:error`, and the others are
different IDs, phrases and substrings. Searches are for the newest 500. One run each, of 14 to 40 searches a cell.

| | searches' p50 in ms: before the tails, beside them, after | incomplete | gaps |
| --- | --- | --- | --- |
| 100 tails, 600 shards, 300 senders, each tail polling | 44, 987, 57 | 35 of 39 | 109 checkpoints had some |
| **the same, sharing** | 51, 68, 56 | none | none |
| 200 tails, 1,000 shards, 100 senders, sharing | 58, 103, 90 | none | none |
| the same with 300 senders and twice the searches, before the last fix below | 69, 931, 127 | 84 of 86 | 27, all late starts |

With 200 tails the gateway took 0.4 of a core in all, and 500 MiB. In the last row the three cores were half used before any tail began.

After the last fix, 200 tails ran beside 300 senders of shorter lines, on 15 nodes with 600 shards, and all reconnected at once. No line was missed or repeated, and no search was incomplete.
Searches' p50 was 22 to 36 ms, and up to 170 while the tails connected. The last tail had its first checkpoint after 5.7 s.

## What went wrong

The fallback was the danger. When a poll fails, every tail asks for itself, which makes the next poll fail. We found four ways into that by reading the
code after overloaded runs, and fixed them without measuring each alone:

- A shard that was too slow for the poll was asked by every tail. It is now missing for all of them, until the next poll.
- A poll's limit of 100 ms counted its waits in the node's queue. It now counts work.
- Tails that connect together all asked every shard at once. Two such rounds now run at a time. Checkpoints with late starts fell from 424 to 21, with this and the last.
- A tail that had just asked for itself could not use the poll under way, whose barrier may be older, and so had a hole before the next one. It now moves its marks past that poll where it has no line.

## Storms

A tail passed lines in steps of 4,096 and replies of 65,536, and jumped when 2 million behind, whether or not any matched. Steps now grow while they find nothing,
and do not count towards the reply. A tail that is far behind jumps only at a match, or if it is too slow to catch up. In a test it passes 2 million lines in one round. No storm was run on real processes.

## What is left

A node matches each distinct query by itself, which is most of what tails now cost it. One pass for all of their words would need a matcher for many terms.
A tail that reconnects asks every shard once. A tail that misses a whole poll asks each shard that had new lines.
