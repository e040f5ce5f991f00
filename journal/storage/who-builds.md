# Every replica builds its own segments

**Decision.** Every replica builds its own segments.

## The problem

T4 asks for three durable copies at half the CPU that the peer spends on one. Sealing was half of a node's
profile during a backfill, and all three replicas do it to the same lines.

## Options

**Every replica seals.** The gateway does all the work on text once, so a payload is already a block. A seal only merges
planes, compresses them and builds the filter.

**One seals, and two copy.** The copying exists, for rebuilding a lost replica (71f28a3). `BenchmarkBuildOrCopy` in
`internal/storage/store` (891fec6) runs both on 1.8M lines in batches of 300. It leaves out the network. CPU-ns a line, three runs
on a crowded 32-core AMD EPYC:

| | Builds | Copies |
| --- | --- | --- |
| append to the log and the table, and sync, which a copier needs too | 1,057 to 1,160 | the same |
| make the segment | 439 to 457 | 58 to 76 |
| the first `level:error 88-4123` afterwards | 9 to 13 | 35 to 63 |
| disk, and cache once searched | | the same |

Copying would save about 0.76 of the 7.3 CPU-µs that a line costs in all, or a tenth. Keeping the copy ready for a hedge gives
some back, since it must be decoded. It also sends half as many bytes again to those two replicas: 18 a line, after 40 of payload.

## Why not

We measured the copying, and did not build the protocol around it. A segment is a range of one replica's log, and replicas
take batches in different orders, on purpose: that is why a shard needs no leader. A copied segment would hold batches that the
copier has under other positions, has in its next table, or lacks. Its peers' cursors name those positions. So each segment would
need a map of positions, the table would need to drop batches from its middle, and a shard would need a builder, with
a way to replace it before the others' tables fill. That puts new states in the part where a mistake is a wrong answer.

At the fleet's 2,000 lines a second, the saving is 0.08% of a core for each copying replica.

## What we did instead

T4 was 0.79 of the peer's at c27dd40 (one run, crowded machine), 0.56 to 0.63 at d377a73, 0.52 to 0.54 at 602903b, and 0.49 to 0.50 at 93d9fae
(three runs each, quiet). Part of that gain was in the gateway's decoding.
The changes on this side were:

- filter keys straight from cells, and the fastest zstd level for patterns (d377a73);
- no third merge in the memory table, which the seal repeated at once (d377a73);
- scratch buffers that the next seal can reach (891fec6). A `sync.Pool` keeps its last item private to one processor, and
  a third of a node's allocation was those buffers being made again.

Copying would pay on long lines. There a seal is about 40 µs a line, of which zstd is 16 and the filter 13, against 14 at the gateway.

## Sealing beside searches

A seal takes about 30 ms, and on a node with one core a search would wait for it. So it sleeps for a moment every millisecond,
which lets Go poll its sockets (c937935). We did not foresee overload: with searches always waiting, the seal got a fifth of the
CPU, tables piled up and made the searches dearer, and no write was acknowledged for 17 to 20 s. It now stops yielding once a second
table is waiting (891fec6).
