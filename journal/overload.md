# Search deadlines under an ingest flood

## The problem

With 1,500 clients flooding gateways that share one core, searches miss their deadlines.
In that scene and in the one that confines the nodes, some are still partial or busy 5 to
10 s after the flood. It is not solved.

## Options

- **Turns.** Only about as many requests as cores decode and encode at once. We tried one
  turn of a gateway's two processors (A), both with a yield after each (B), and all but one,
  with refused bodies also drained in turns (C).
- **Stale requests give way.** One that has waited a second for ingest memory lets newer ones
  pass. In a long queue, each otherwise gets in with a fifth of its time left.

Every finished run is below, each with a fresh seed, by
`fault run --faults overload-ingest-ROLEs --nodes 4 --scenes 1`. Two to eight ran at once, on 32
cores with a load average of 60 to 210. All but three of the unchanged runs had the crowd limits
of 4f5d9a7, or a draft of them; those three are starred.

| confined | change | served, of capacity | 2 s deadlines missed (worst) | shorter ones | not served after |
| --- | --- | --- | --- | --- | --- |
| gateways | none* | 101% | 6 (0.35 s) | 79 | 86 |
| | none* | 85% | 39 (1.1 s) | 68 | 110 |
| | none | 71% | 43 (2.4 s) | 93 | 37 |
| | none | 105% | 10 (0.96 s) | 84 | 25 |
| | A, stale | 119% | 64 (0.55 s) | 21 | 2 |
| | B, stale | 59% | 61 (4.2 s) | 41 | 77 |
| | C, stale | 63% | 149 (3.5 s) | 73 | 4 |
| | C, stale | 60% | 255 (6.2 s) | 79 | 4 |
| | C, stale | 77% | 79 (1.9 s) | 44 | 57 |
| | C, stale, profiled | 78% | 63 (2.8 s) | 39 | 39 |
| | C, stale | 81% | 117 (7.4 s) | 66 | 38 |
| | C | 102% | 69 (7.9 s) | 64 | 27 |
| nodes | none* | 47% | 0 | 0 | 114 |
| | none | 151% | 0 | 13 | 90 |
| | none | 67% | 2 (0.32 s) | 15 | 101 |
| | A, stale | 78% | 0 | 0 | 45 |
| | B, stale, profiled | 60% | 0 | 8 | 83 |
| | C, stale, profiled | 87% | 0 | 17 | 78 |
| | C, stale | 97% | 25 (8.2 s) | 49 | 158 |
| | C, stale | 134% | 0 | 3 | 46 |

## Why we kept neither

Every run with turns and confined gateways missed more 2 s deadlines than any run without.
Fewer requests went unserved in some, but a deadline is a promise and that is only a goal.
Giving way may help when the nodes are short: it served 64 to 84 requests a second, against
34 to 81. We never ran it alone, and it turned a confined gateway's slow successes into
1,000 to 2,000 refusals.

## Wrong guesses, and what is left

- **Runnable decoders are not the whole cause.** With turns, the worst replies spent seconds
  outside the time that the gateway counts. They came in the flood's first seconds, as its
  clients connect, and again as refusals began.
- **Some of that may be the rig's.** One run was 8 s late with its gateways not confined. In two
  others, each gateway counted 71 to 378 TCP timeouts. We did not separate the tool's relay
  from the gateway's wait to read a request.
- **Waiting requests are not what slows recovery.** The 5 s start at the flood's last reply,
  when none is left. The later failures are searches that shards did not finish, or that were
  refused as busy. We suspect the nodes' deferred work, and have no profile of it.

A quiet machine comes first: unchanged code served from 47% to 151% of its measured capacity.
