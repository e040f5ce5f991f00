# Measure four shapes, new queries and the whole page

**Decision.** A figure counts only on plain, container, untidy and real lines, with queries that were never asked before,
and with the requests that the page sends. Each store's answers are checked by that store's own rules of matching.

## The problem

The old benchmark had one tidy shape, half an hour of history, and mostly repeated queries. It timed two of the page's five
requests to the shards. An engine that lived in its cache of decoded blocks passed it, and was mostly incomplete on longer lines.

## Choices

- **Untidy statements are seeds, not a table.** A statement's words, slots and field names follow from its service, number and
  deployment, so a batch stays a pure function of its sender and slot, and the oracle can make it again. A line takes 1.0 µs
  to make, against 0.23 plain, 0.64 container and 0.70 real (894a325).
- **Real IDs change once a round,** the time in which the traffic equals the corpus, and lines that shared an ID still do.
  Fresh IDs on every line were only reasoned about: they would break traces, and turn constants into noise. The price is that an
  ID which was constant in the source changes every round too.
- **Each store has its rules.** Pasted text makes the stores disagree: on `_`, letter case, separators and colour codes. Keeping to
  queries on which all agree was only reasoned about: it would leave out what makes real text hard. Making the peers match as we do would
  have cost them their indexes.
- **The first release is known by a probe,** its acceptance of `$"\q"`. Judging again by the old rules after a failure would let a regression pass.

## What went wrong

- Expressions first ended in `\b`. VictoriaLogs then gave 50 wrong answers of 1,210 on real lines, lacking matches. With `\D` it gave none of 492.
- The oracle raised false alarms once the gateway took fields from JSON inside messages. Those fields are now left out of a line's fingerprint.
- Starting 100 tails one after another took minutes, since each waits for a first checkpoint.

The shapes were written from a description, and tuned to no engine.

## The first release on this workload

`go run ./tools/bench --quick --seed 1 --shardlight BINARY --real-logs DIR`, with the tool at 8411b83 and the binary of b2e3646. A shard held 4.8M lines.
It is one run, on 32 cores with a load average of 50 to 160, so the shares complete say little. No checked answer was wrong.

| | plain | container | real | untidy |
| --- | --- | --- | --- | --- |
| lines and histogram, % complete | 76 | 4 | 13 | 4 |
| whole page, % complete | 12 | 0 | 0 | 0 |
| tails, % of lines delivered | 4 | 0 | 1 | 0 |
| CPU-ms for a pasted query, mean of 20 | 40 | 4,800 | 560 | 5,100 |
| CPU-ms, geometric mean of the kinds, 30 minutes | 13 | 1,400 | 115 | 1,800 |
| ingest CPU-µs a line, three copies | 11 | 58 | 14 | 48 |
| disk bytes a line, a copy | 19 | 71 | 24 | 109 |
| minutes for the run | 4 | 14 | 5 | 16 |

## The mixes and the smaller tools, as of 0.6.0

The manual gives these in short. `SHARDLIGHT_REAL_LOGS` can replace `--real-logs`.

Everything follows from `--seed`. A fifth of the `plain` and `container` messages have a character beyond ASCII, mostly in a name, a place or a unit. So do about a tenth of the `untidy` and `mixed` messages.
[The journal](../testing/honest-generator.md) compares `mixed` with real logs.

| kind | share | example |
| --- | --- | --- |
| `pasted` | 30% | a few words from anywhere in a random line's message or long fields, even inside a URL or JSON, with or without its service and level. Never asked twice |
| `rare-id` | 18% | `490-6724`, half the time with `level:error` |
| `busy-order` | 10% | `level:error 88-4123` |
| `trace` | 8% | `trace_id:6b28ac4a35cf1a5ad6e2cdb3fa6ae299` |
| `service-errors` | 8% | `level:error service:payments` |
| `phrase` | 6% | `"connection reset"` |
| `host` | 5% | `host:=web-17` |
| `substring` | 4% | `*exhaust*`, or six characters from inside a random word |
| `expression` | 4% | `/took 5\d\d ms/`, or one made from a random line |
| `broad` | 7% | `*`, `level:error`, `service:web` or `status:>=500` |

That is the *plain mix*, and about 60% of its queries are new. `tools/load` has `--outage` for the *outage mix*, of which about 40% are new:

| kind | share | what is asked |
| --- | --- | --- |
| the kinds above | 35% | the plain mix |
| `dashboard`, `alert` | 35% | 2,047 pages, charts and counts, of which a few are far more popular than the rest. Their ranges slide every 10 s |
| `narrowing` | 20% | pasted text, and then up to three steps that each add a service, a level, a host or more text |
| `link` | 10% | one page with a fixed range, which changes every 5 s |
| `own-line` | about 9 a second more | A sender saves a line, and at once asks for the most popular dashboard, which must show that line. The searches' token must allow ingest |

`tools/load/shallow 24:10 240:10` takes such steps on 96 nodes with few lines, relays and TLS. It gives the packets and CPU for a job and shard. It needs 32 quiet cores, and `shardlight` and `load` on the `PATH`.

### A zone's rebuild

`tools/load/rebuild 50:35` kills two of six pinned nodes under 50 jobs a second, and reports the jobs before, during and after the rebuild, for which it allows 35 s. It needs 14 cores, 9 GB of disk, and both programs in `bin/`.
It takes `pinned`'s `SHARDLIGHT`, `LOAD`, `SEED`, `NODE_CORES`, `FIRST_CORE`, `PORT`, `CHECK` and `FLAGS`. With `SAVED=DIR`, the first run only loads the lines, and later runs start from a copy of them.

### One shard

To profile one shard with no cluster, and list its costliest jobs:

```sh
GOMAXPROCS=2 go test ./internal/read/explore -run '^$' -bench 'Shard$/mixed' -benchtime 3000x -v \
  -shard-dir /tmp/shard -shard-profile /tmp/ -shard-slow 30ms
```

`-shard-seed` picks the queries, and `-shard-lines-seed` the lines. Add `-shard-spread 30` for the lines of one shard among 30. Their IDs hardly repeat, so segments are nearly twice as large.
`-shard-receipts` stores a receipt for each batch, as requests with keys do. `-shard-outage` asks the outage mix, and `-shard-beside 30` measures a replica that gets one job in 30. With `-shard-live`, `-shard-diverted 20` diverts one new batch in 20.
With `-shard-beside 1`, two shards share the cache, as when a zone is down. `-args -help` lists the other flags.
Two builds that count alike print the same `digest`.

To find queries that leave the quick paths, run `-bench Cliffs/mixed -benchtime 20x` instead. It makes 75 forms of query from random lines, and ranks the forms by cost.
`-cliff-forms` picks some by name, and `-cliff-query` asks your own.

The report says when half, 90% and the last of the shards had answered, what they waited for, and how busy the machines that answered last were.

It also says why jobs asked a shard again, and where acknowledgements waited.
