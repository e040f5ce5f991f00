# How a node runs long searches

**Decision.** A node's searches share one semaphore, with a permit for each core. A read that misses the page cache gives its permit
back, and a search over many segments offers the segments ahead to helpers, which start only on a permit that nobody better wants (3916e23).
The system's read-ahead is off for segments (0903e1e).

## The problem

The engine reads with blocking preads, in short dependent chains, one segment after another. Before these changes an absent ID
over 3,024 cold segments took 1,040 ms, and a day of one host's lines 990 ms, with one of two workers held all the while.

## Method

`BenchmarkHistory` in `internal/read/serve`, with `GOMAXPROCS=2`, on a 32-core virtual machine whose load was 50 to 90. Threads waited
for a core about as long as they ran, so differences under a third mean nothing. Bytes read are exact.

## What each part gains

Median ms of 3 jobs, in two alternating runs, at 0903e1e with one part disabled by a local patch. The patches are a line each, and were not committed.

| | trace ID, 3,024 cold segments | phrase, a cold day | host, a cached day |
| --- | --- | --- | --- |
| everything | 138, 181 | 152, 164 | 100, 93 |
| no helpers | 360, 274 | 421, 266 | 168, 115 |
| helpers, but a read keeps its permit | 400, 445 | 286, 265 | 103, 90 |
| neither | 434, 356 | 366, 383 | 146, 147 |
| no `Gosched` before the blocking read | 402, 421 | 231, 304 | 110, 110 |

The last row was the surprise. Giving the permit back gains nothing by itself: the goroutine that gets it is queued on the
processor of the thread that is about to block, and waits until the runtime takes that processor away. `preadv2` with
`RWF_NOWAIT` has already started the read, so the reader lets the others run first, and mostly finds its page there when it comes back.
That also halves the CPU. A third of what is left is the system call that submits the read.

Helpers cost up to a quarter more CPU on a cached day.

## Read-ahead

This disk's read-ahead is 8 MiB. Megabytes read by one cold job over a day:

| | pasted | rare ID | phrase | host | broad |
| --- | --- | --- | --- | --- | --- |
| default | 468 | 25 | 142 | 638 | 256 |
| `POSIX_FADV_RANDOM` | 109 | 7 | 40 | 214 | 34 |

The times were the same within the noise, or a little worse, since this disk's bandwidth is nearly free. We chose it for disks that
give a few hundred MB/s, and for a page cache of 3 GB. That gain is reasoned, not measured.

## Priorities

There were three classes, and one over 100 ms was the last. A day's search for a word and an expression over the same day then shared it, and
the expression never left. Classes now go up by fours without end. At 50 jobs/s, with one in five over a day:

| p50 and p99 of the 30-minute jobs, ms | alone | beside pasted words | day jobs complete | beside expressions |
| --- | --- | --- | --- | --- |
| before | 6, 46 | 16, 114 | 67 of 95 | 43, 346 |
| classes and helpers | 7, 48 | 22, 89 | 93 of 95 | 28, 82 |
| the same, in later runs | 7, 60 | 22, 60 and 23, 81 | 55 of 57 | 24, 101 and 27, 118 |
| and a yield for all permits together | | 23, 94 and 29, 101 | 56 and 53 | 28, 72 and 28, 78 |
| **and `Gosched` before its sleep** (fa1a986) | | 12, 64 and 12, 66 | 55 and 55 | 10, 56 and 10, 59 |

The median was at first three times normal. We blamed the crowded machine, then the turn for the longest waiter (one in 32 changed nothing), and then
helpers that pass a permit on before they are due to yield. Timing the short counts inside the server showed 9 ms with or without long jobs, so the rest was
spent by goroutines outside it. `Sleep(1µs)` is often over before the runtime looks for other work, and the sleeper goes first again. Sealing and merging now use the same `gosched.Yield`.
The yield for all permits gained nothing here. It stays since a chain of short helpers otherwise never polls the sockets, which this benchmark does not use.

An echo server with two busy goroutines, which yield each millisecond, shows the sockets' side. Round trips in ms, p50 and p90, two runs:

| no yield | `Gosched` | sleep of 1 µs | both | both, with 3 µs |
| --- | --- | --- | --- | --- |
| 15, 24 and 17, 26 | 7.9, 9.6 and 7.8, 9.7 | 1.2, 4.5 and 1.9, 11 | 1.2, 4.5 and 1.0, 4.1 | 0.7, 1.2 and 0.6, 1.2 |

A sleep of 3 µs polls more surely, but more often puts the thread to sleep: a cached day by host took 113 to 123 ms, against 100. We kept 1 µs. The main job through real sockets was not compared.

## Options that were only reasoned about

- **Hand a helper's open scanner or counter to the search.** Its pause and its reader would change owners, and 32 half-done counts by message could hold
  500 MB. A helper instead returns a small finished result or nothing, and the search redoes the segment from the memo and the page cache. Errors and panics take the same path.
- **Announce reads with `POSIX_FADV_WILLNEED`.** Only the first read of each chain is known beforehand.
- **A goroutine for each request.** It is simpler, but thousands of waiting stacks slow the collector, and replies would no longer share packets.
- **io_uring** would submit 32 reads in one call. Containers often forbid it.

## Wrong guesses

The first cold runs were quicker than the warm ones. They repeated the warm runs' queries, and the node remembered the matches. The benchmark now makes each query new, and reports bytes read.

## The rules in detail

A node runs as much search work at once as it has cores. The work runs in *turns* of about a millisecond, or up to 4 ms in
a costly match. Each search has a class, by how much of the node's time it has had, and the lowest class goes first:

| Class | Searches |
| --- | --- |
| 0, 1, 2 | those that have had under 4, 16 and 64 ms of the node's time |
| 3 | under 256 ms; also exports, and any search over 32 segments or more |
| 4 and on | each four times the last |

Within a class the earliest request goes first, and the first turn of any round but an export's is in class 0.
One turn in eight goes to whatever has waited longest, so nothing starves. A search that misses the page cache gives up its core while the disk reads.
That needs a file system with `RWF_NOWAIT`, such as ext4 or XFS. On others, cold searches are slower and hold their cores.

A search over 32 segments or more gets *helpers*: goroutines that search the segments ahead of it, when no search of its class or a lower one is waiting.
A count of any range gets them too, once it has taken 5 ms. They keep up to 32 reads a search in flight, and 64 a node.

| Limit | Past it |
| --- | --- |
| 4,096 unanswered requests | the node refuses the next |
| 64 requests set aside in the middle of a segment, each with its buffers | another keeps its core, and is refused if one segment takes it over about 0.1 s |
| lines that scans have read ahead: 24 MiB for one, and 128 MiB for all between their turns | a scan lets them go, and reads fewer at a time |
| 96 MiB of automata, which expressions and wildcards keep between matches | they are built again for each use |
| 32 new queries are remembered, in 64 MiB, each with up to 3 MiB of matches and counts, or 32 while there is room, which a search's parts and later rounds share | the least recently used is forgotten, and matched again if it is needed |
| 192 queries that have been asked more than once are remembered too, in 64 MiB. Asking one again searches only the lines that are new | the same |

A search that is cancelled, runs out of time or loses its gateway stops within a turn, and frees its buffers.
