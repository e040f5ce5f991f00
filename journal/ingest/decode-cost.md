# Reading a line costs no more than it did at b2e3646

**Decision.** Keep every [rule for records](record-rules.md), and pay for them in the scanning that all lines share. It landed in
0c371f4, 1d91ed5 and 77d960e.

## The problem

Lines that need no parsing were not to get slower. With the rules, JSON lines were 7 to 22% dearer to decode, `_bulk` up to 17%, and
`ship`'s parsing up to 42%. A profile of JSON lines had a quarter in finding the ends of strings, and a quarter in the survey of names.

## The result

Nanoseconds a line on one core of a 32-core AMD EPYC that ran nothing else. A run is 31 alternating pairs of b2e3646 and 5476402.
The times are the fastest of three runs. The ratio is each run's median over its pairs, which is far steadier than either time.

```sh
go test ./internal/write/intake -run '^$' -bench 'Request/./plain|Syslog' -benchtime 20x -cpu 1
go test ./internal/write/ship/parse -run '^$' -bench Append -benchtime 100x -cpu 1
```

| | b2e3646 | 5476402 | ratio in each run | ratio before this work |
| --- | --- | --- | --- | --- |
| JSON lines | 498 | 498 | 0.94, 0.89, 0.92 | 1.07 |
| `_bulk` | 715 | 551 | 0.77, 0.82, 0.80 | 0.99 |
| OTLP, protobuf | 792 | 538 | 0.69, 0.68, 0.67 | 0.77 |
| OTLP, JSON | 786 | 660 | 0.85, 0.84, 0.92 | 0.82 |
| Loki, protobuf | 716 | 588 | 0.90, 0.96, 0.90 | 0.88 |
| Loki, JSON | 491 | 471 | 0.89, 0.94, 0.86 | 1.00 |
| syslog | 696 | 676 | 0.98, 0.88, 0.94 | 0.83 |
| `ship`: JSON | 398 | 327 | 0.82, 0.82, 0.82 | 1.36 |
| `ship`: logfmt | 514 | 516 | 0.97, 1.00, 0.98 | 1.42 |
| `ship`: plain, with a time and level | 605 | 554 | 0.91, 0.95, 0.91 | 1.19 |
| `ship`: plain, with neither | 651 | 482 | 0.75, 0.75, 0.76 | 0.98 |
| `ship`: syslog file | 828 | 716 | 0.86, 0.85, 0.84 | 1.28 |
| `ship`: access log | 577 | 462 | 0.80, 0.81, 0.81 | 1.36 |
| `ship`: CRI | 665 | 630 | 0.95, 0.94, 0.92 | 1.19 |

The last column is from the earlier entries, on a crowded machine, so it is only a guide. JSON lines and logfmt are level with b2e3646 at their fastest, and no better.

## What each change gained

These are medians of 21 to 61 pairs on a crowded machine, where a tenth is noise.

| change | gain |
| --- | --- |
| Finding a string's end with SSE2, one call a string | none on JSON lines: 0.98 of b2e3646. Each search waited for the one before, so the width did not matter. It stays, for quoting and for long values |
| One bit mask of a whole line's quotes and escapes, from which members are read with no load that depends on the last | JSON lines from 0.98 to between 0.83 and 0.89 |
| A name's role from its first and last eight bytes, with no comparison of text; the time's field dropped by moving the record's start | JSON lines to 0.82, and their fastest run from 1.02 to 0.93 |
| `_bulk`'s reply buffer from a pool. It was two thirds of that protocol's garbage | 1.00 to 0.77 |
| `ship` asks the survey whether a line has a host or a level, and remembers the digits of the last second | its JSON from 1.17 to 0.84 |
| A bracketed time with a year and a zone is remembered | access logs from 1.10 to 0.76. The benchmark's lines share one second, as a busy server's do. A quiet log gains nothing, and stays at about 1.1 |
| Loops in place of `strings.TrimLeft`, `IndexAny` and `Cut`, which build a set or choose an algorithm on each call | syslog from 1.04 to 0.94, and logfmt from 1.01 to 0.98 |

Caching a record's survey by its list of names was only reasoned about. Comparing the names costs about as much as looking them up.

## Speed by protocol

These figures are from commit 4ed6b19 or shortly before.

These are a million lines of 259 bytes, sent flat out over 8 connections, 300 at a time, with no searches. They are from a build that made
each segment in one step; a node now takes [up to 1.5 times the CPU](../../docs/performance.md). CPU is for every process: three durable copies here,
and one for VictoriaLogs v1.52.2. Each is the median of three runs, with the range for CPU. They ran side by side, each on 8 cores of a 32-core AMD EPYC.
[Performance](../../docs/performance.md) has the cost of other shapes of line.

```sh
GOMAXPROCS=8 go run ./tools/bench --targets protocols --shape plain --scale 0.5 --peer /path/to/victoria-logs
```

| protocol | CPU-µs a line | thousand lines/s | the peer's CPU-µs | the peer's thousand lines/s | ns to decode |
| --- | --- | --- | --- | --- | --- |
| JSON lines | 21.3 (21.0 to 22.2) | 277 | 14.6 | 443 | 498 |
| `_bulk` | 12.8 (11.2 to 12.8) | 554 | 13.8 | 449 | 551 |
| OTLP, protobuf | 12.6 (12.4 to 12.8) | 510 | 12.7 | 465 | 538 |
| OTLP, JSON | 12.5 (12.4 to 12.8) | 542 | | | 660 |
| OTLP over gRPC | 14.2 (13.1 to 14.5) | 494 | | | |
| Loki, protobuf | 15.7 (15.0 to 17.0) | 387 | 10.9 | 524 | 588 |
| Loki, JSON | 12.1 (11.9 to 17.2) | 527 | 11.9 | 552 | 471 |
| syslog | 10.1 (9.9 to 11.0) | 879 | 15.9 | 520 | 676 |
| RELP, with a window of 1,024 | 10.8 (10.4 to 10.8) | 791 | | | |

JSON lines ran first, on a machine that had just started, and their figure is high for that. Taking turns on 4 cores of a busy one, they took 14.1 µs and `_bulk` 16.2.
The last column is the gateway's reading of a line, on one quiet core ([method](decode-cost.md#the-result)).

Small batches and an idle cluster cost more for each line. With `--targets trickle --duration 10s`,
100 hosts each log 300 lines a second:

| protocol | CPU-µs a line | the peer's |
| --- | --- | --- |
| JSON lines, a request a second | 29 (28 to 30) | 17 |
| syslog, a line at a time | 27 (26 to 29) | 45 |
| RELP, a line at a time | 38 (36 to 39) | |
