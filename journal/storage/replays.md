# Writing stands aside for a short rush of searches

**Decision.** Seals and merges keep a fifth of a busy processor on average, and no longer in every 5 ms (`gosched.Share`). Runs of appends give way in the same manner.
While a node is searched, senders wait once a replica has a table and a quarter unsealed, in place of two (`store/flood.go`).
Beside a flat-out replay every job is complete, but the p99 is 3 to 5 times the calm one, so **the goal of 3 is missed**.

## The problem

The slowest jobs spent most of their time in a node's queue, whatever they asked. Go's execution trace of a node with two processors showed why. In 27 s its searches ran for 10.5 s, and waited 6.3 s to come back from their yields.

- A seal and a merge each took a turn after 4 ms, however long their turns were.
- Appends never paused. When held replies were released, three replicas appended at once, for up to 120 ms of a tenth of a second's 200.
- Each replica kept two tables waiting. Those have no index, so every job scanned them.

The collector's pauses were not the cause: the longest was 11 ms. A few of its assists took over 40.

## What each change gained

Three shards took 50 jobs a second and live lines, and then 30 s of `load backfill --connections 64` beside them. No requests were stalled. Each figure is one run's p99, in ms, on a busy 32-core AMD EPYC.
The lines were untidy, and their calm p99 was 10 to 25. A shard began with under half a million, and the replay added more than that.

| | three nodes, each with two cores | one of them dead | one dead, and all processes on four cores |
| --- | --- | --- | --- |
| before | 64, 66 | 77 | 351, 367 |
| a table and a quarter | 51 | | 179 |
| that, and appends that only poll the network | 50 | | 251, 199 |
| that, and appends that wait up to 4 ms | 66 | | 252 |
| that, and shares for seals and merges | | | 126, 139 |
| and shares for appends: what stands | 48 | 66 | 159, with a third of the share |

So the gain is a quarter on a node's own cores, and over half where other programs want them too. The appends' part is within the noise. It stays because, without it, appends filled most of the trace's worst tenths of a second.

With 3.6M container lines a shard, and three nodes of two cores, the p99 went from 11 to 58 ms in the replay. At 29e918e1, which also lacks other work, it went from 13 to 369.
Of the slowest jobs' time, a third is now their own CPU, which doubles. The queue, the barrier and the network take about 10 ms each.

**Cost.** Those replays went from 5% slower to 22% faster. Where 500 jobs a second saturated the nodes, senders got 23,000 lines a second, against 32,000 in one run before. That is near [what they are assured](../searching/admit-by-cost.md).

## Memory

With searches saturating it, a node reached 990 MiB in a flood of untidy lines, and 1,030 with these changes. The cache had fallen to its floor, which was a half. With a floor of a quarter, the peak was 994.
A node that was short of memory had also held senders whenever a table waited, though that table's seal might be [waiting for idle time](../searching/cold-replicas.md#background-work). It now uses the rule of a table and a quarter, which also hurries the seal.

## Why the overload scenes miss

`overload-ingest-nodes` served 102% of its capacity before these changes, and 62 and 68% after. Earlier runs gave 34 to 128%. The nodes' core was 99% busy throughout.
The changes are not the cause. In runs by turns on four busy cores, it served 51, 68 and 59% with them, and 50 and 31% with the shares and the table and a quarter taken out. 29e918e1 served 63%, of a smaller capacity.

- **Merges.** Every replica's first is due at about 4 million lines, which is during the flood. In two profiles, merges had none of the core while capacity was measured, and then 7 and 15%.
  With each phase lengthened to 70 s, which holds a round of merges, one run served 95%. Putting merges off would pass the scene, but gain no lasting rate, and slow searches.
- **Drift.** With the flood replaced by the very load that measures capacity, `ingest-nodes` served 102% and `burst-nodes` 119%. That load's rate doubled within a run. We had expected both to fall short as the floods do.
- **Lines that are stored and then refused** were 1 to 9% of those scenes' floods, but for one run with almost none. This is a real waste. A batch may be sent with 2 s left, and a starved node holds its reply for longer.
  A keyed retry finds the lines already there: of 125 refused requests, 6 had stored lines, and after the retries every count was exact. To avoid it, a node would have to confirm a batch and yet keep the gateway's window full, which needs a new message.

The scenes' tokens all begin with one letter, so they made one list of IDs that was too long for the processor's cache. Fetching its keys ahead took writing them from 31% of a seal to 18%. Plain, real and untidy lines did not change.

## A bulk load

7.2M plain lines went into three nodes and three shards, from 697ce89's `load backfill`. All processes shared four cores, and the data was in memory. The runs alternated.

| | load, s | nodes' CPU-µs a line, until merges end | the gateway's |
| --- | --- | --- | --- |
| 697ce89 | 17.0, 16.0, 12.8 | 4.8, 4.6, 3.8 | 2.9, 2.6, 2.1 |
| now | 17.8, 16.4, 13.6 | 7.7, 7.2, 6.0 | 1.6, 1.5, 1.2 |

That is 1.03 to 1.06 times as long, against a goal of 1.3. On eight cores it [was 1.35 to 1.6](split-merge.md#the-result), and that was not measured again.

Three runs of `tools/bench --targets costs --history 18m` gave three copies 0.90, 1.00 and 1.06 times VictoriaLogs' CPU on plain lines, and 1.95, 1.53 and 1.85 on real ones. The goals are 1 and 1.2.
On plain lines no function has over 4% of a node's profile, so only [building less](building-less.md) is left.
