# Testing tails that span clusters

An independent test of [tails across clusters](answering-another-cluster.md#tails), on real processes over loopback.

## What it found

| fault | cause | fix | test |
| --- | --- | --- | --- |
| A role gained a dataset in a remote, and the tail skipped its lines with no gap | The asker chose the clusters again only before a round with lines. An empty round also moves the cursor, past lines that the remote was not asked for | It chooses again before any round that moves a place | `TestATailFollowsWhatItsRoleGainsAndLosesInARemote` |
| A tail skipped lines that a remote saved 1.5 s after it was asked for, with no gap | The remote's gateway was paused, and began at its own end on waking. That was accepted for 2 s, though a shard gets 0.9 s | After 1 s the attempt is dropped, and the next rewinds | `TestATailHasTheLinesThatARemoteSavedWhileItWasSlowToBegin` |
| LogQL's tail left out a remote's line, if a stored line of another cluster had its ID | It remembered its stored lines by ID alone | It remembers the cluster too, as the terminal and the page did | `TestALogQLTailShowsEachClustersCopyOfALine` |
| A tail that lost its last remote was told that its cursor was cut short | A tail of one cluster did not know a joint cursor | It says that the clusters may have changed | the first test |
| Another cluster's requests, of up to 8 MiB, waited for admission outside any budget | The port bounds a body only until it is whole | One over 64 KiB then takes three times its size from the search memory, or gets 429 | `TestALargeRequestOfAClusterWaitsInThePool` |

Taking that memory before the body is read would let a stalled sender hold the pool. Smaller requests take none, so that they queue when the pool is full, as forms do.

## What held

Two clusters had 3 nodes and 2 gateways each. Every few seconds a node or a gateway was killed or paused, or the link was cut or made silent. A third of the batches went to both clusters, with one key.
The readers hung up at random, changed gateways, stalled for 4 s, rewound, or began during a fault. One was the terminal. Each was checked against the acknowledged lines.

| run | lines | readers | repeated, skipped or gaps |
| --- | --- | --- | --- |
| 50 s, 16 faults | 7,545 | 12 | 0 |
| 45 s, 17 faults | 6,710 | 12 | one reader skipped 10, by the second fault above |
| 30 s of flood, 11 faults | 313,600 | 8 | 0, but see below |
| 50 s, 18 faults, after the fixes | 8,440 | 28 | 0 |

A cluster of 3 shards also asked one of 300. A tail caught up on 300,000 lines in 2.5 s, against 2.3 s at the remote itself, and showed no deleted line.
The 10,000 leading counts of 22,364 values were exact, and so was the context of a remote's lines.

## Left as it is

A cluster, like a shard, begins where its log ends when it first answers. So a line that is saved in a tail's first second, before its first checkpoint, may count as earlier.
To rewind every tail would close that, but each would open with seconds of old lines. The page does so, and the manual now gives the second.

A connection starts no second round with under 250 ms left, and a large batch needs one. A cluster's part of a short tail gets half of the time.
So with `timeout=400ms` a spanning tail never passed such a batch, though with 600 ms it did. Its cursor stays put, so nothing is lost. No client of ours uses so short a timeout.
