# Decoding senders' requests

**Decision.** Senders' requests are decoded by our own JSON scanner, and gRPC is served without the library.

## The problem

The goal for ingest is about 7 CPU-µs a line for everything, three durable copies
included. Decoding comes first, so it has to be a small part of that. It must also keep
what stock decoders refuse or alter: one byte of invalid UTF-8 makes Go's protobuf
decoder refuse a whole OTLP request, `encoding/json` rewrites it, and `protojson` reads
OTLP's hexadecimal IDs as base64.

## JSON: our own scanner

`BenchmarkContenders` (d5068d5, removed by a53137a) gets each line's names and values
into memory that lasts until the batch is encoded. Three runs on one core of a busy AMD
EPYC, in ns a line:

| | 260-byte lines | 1 to 5 KB |
| --- | --- | --- |
| `encoding/json`, into a map | 7,300 to 10,100 | 26,500 to 32,500 |
| `jsontext`, the future `encoding/json/v2`, token by token | 1,090 to 1,790 | 8,700 to 17,400 |
| `valyala/fastjson` | 660 to 950 | 6,800 to 10,800 |
| **`internal/base/scan`** | **320 to 380** | **4,300 to 4,700** |

The scanner was written before this was measured, on the expectation alone. The first row
would have spent the whole budget, but fastjson would have cost only 0.4 µs more, about 5%
of the total. It reuses its memory for each line, so every value must be copied out, where
ours are views of the request. For that 5% we keep 350 lines, which a fuzz test holds to
`encoding/json`'s verdicts and values. It also reads OTLP and Loki requests as a stream,
where a tree of a 64 MiB body would take several times that size.

Long lines cost 15 times as much as short ones, for about ten times the bytes, because they are
full of escapes. `BenchmarkRequest/json/long`, in µs a line:

| unescaping | |
| --- | --- |
| check, and then rewrite with a search and a copy for each run (3c4a0d7) | 10.1 to 11.8 |
| one pass, a copy for each run, and the arena's blocks reused (not kept) | 8.3 to 9.5 |
| **one pass that copies each word as it tests it** (f267531) | **5.5 to 6.7** |

We guessed that the second pass was the cost. It was the call for each short run. Reusing
blocks cut the garbage from 2,260 to 50 bytes a line.

## Where the rest goes

Profiles of the gateway under `tools/bench --targets T4`, at 3c4a0d7 on a busy machine, in
CPU-µs a line:

| | all processes | gateway | of which decoding and normalising |
| --- | --- | --- | --- |
| 260-byte lines | 9.6 | 2.6 | 0.5 |
| 1 to 5 KB | 269 | 12 | 3.3 |
| one line a request | 984 | 420 | about 10 |

So we stopped there. A one-line request is system calls (27%), waking threads (19%), and
`net/http`, with no single item of ours above 6%. Only joining requests into one batch
would change that, and a keyed request must come out as the same batch on any gateway.

## gRPC without the library

OTLP's export is one unary method, served straight on `net/http`'s HTTP/2. grpc-go reads
and decompresses a message before any handler sees it, so its size could not be admitted
first, and memory under overload would grow with the number of senders. We did not build
that variant. The tests use grpc-go's client and the real Collector against ours.

## Syslog as hosts really send it

Sent flat out, every protocol cost within 1.3 times JSON, and we nearly stopped there. But a
host sends syslog a line at a time. With 100 hosts at 300 lines a second, in CPU-µs a line for
all processes, over three runs on a quiet machine:

| a connection's round | syslog | RELP |
| --- | --- | --- |
| reads for a fixed 50 ms, or 2 ms for RELP (f267531) | 111 to 116 | 253 to 255 |
| **sleeps for pauses that double, while lines keep coming** (a91faba) | **30 to 35** | **75 to 80** |

JSON at a request a second costs 19. A long fixed wait would not do for RELP, whose sender stops
when its window is full: silence has to end the round. On a busy machine the same comparison
showed gains of only 10 to 25%, since queues batched the lines by themselves.

RELP still ended many rounds at their first 2 ms of silence. Since edc4e1a it waits on if the
sender was last seen to go on without a reply. In one run on a busy machine that made 30% fewer
batches, for 0.85 times the CPU. It has not been timed on a quiet one.

## Elasticsearch pipelines

A request's `pipeline` parameter is ignored. The pipelines of a Beat's own modules are accepted unless they have a `redact` processor.
