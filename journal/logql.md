# LogQL on our own plans

**Decision.** A parser of our own builds plans. LogQL has its own stages on the nodes. A gateway works out windows and operators from sums that the nodes make.
The parser was written from the documented language. Neither Loki nor Grafana was run.

## The problem

Teams read logs in Grafana. Its Loki data source needs no plugin, but LogQL's words resemble ours and mean something else. A dashboard that quietly counts other lines is worse than one that fails.

## Filters

| option | outcome |
| --- | --- |
| Our `Exact` and `Regexp` leaves | Rejected by reasoning. `app="web"` would match `["web"]`, both spellings of é, and text across a colour code |
| Those, and then a stage that checks each line | Rejected by reasoning. A volume chart would read every line |
| **A flag on those leaves, `Verbatim`** | Chosen. For plain ASCII the meanings are the same, and storage already asks the leaf about any other value |

The index has text without its colour codes. So values that have one [need a second leaf](bug-logql-misses-text-in-colour-codes.md).
A derived label such as `service_name` becomes an OR over its fields. A matcher after a parser still narrows by the index, since a line that is stored with another value cannot pass.

## Stages

Our `json` keeps dots and arrays, rewrites levels, and has no `__error__`. So LogQL has stages of its own, in `query/label*.go`. Its templates are Go's, without loops or calls,
and each function pays for its text first: `{{range 99999999999}}` would otherwise hold a worker on every node.

**What cannot be the same.** Ingest takes `{"msg":"paid","user":"ann"}` apart. Unless it came by Loki's protocol, nothing then tells that line from plain `paid` with a label.

| option | outcome |
| --- | --- |
| `json` fails on any line that is no JSON | Rejected. `json \| __error__=""` would drop every structured line, with no sign |
| Guess from the line's fields | Rejected. `{"level":"info","msg":"up"}` and `INFO up` have the same |
| Keep the text of pushed lines | [Chosen](pushed-text.md) for those. It helps no other protocol |
| **Only a line that starts with a brace can fail** | Chosen for the others. It errs by showing too many lines, and the guide says so |

Nor does a line record which fields were sent as its stream's labels. A setting lists them. With every field in its key, `rate({app="web"}[5m])` would have a series for each line.

**Whose value wins.** Ingest has read a line before a query's parser does. At first its fields counted as the stream's labels, so `sum by (path)` after `regexp "(?P<path>/api/\w+)"` went by
the access log's whole path, and the capture became `path_extracted`. The naive evaluator had the same rule. A second one, which knew only the pushed text, disagreed on 114 of 400 random queries. That
count includes an empty `service` hiding `app` from `service_name`. With both mended, it agreed on 2,700 of 2,700.

| option | outcome |
| --- | --- |
| Every parser replaces what is stored | Rejected by reasoning. The index could no longer serve `json \| user="ann"`, and a bare parser nearly always finds what ingest did |
| A named label is replaced only where the parser matches | Rejected by reasoning. `path!=""` would keep the lines that do not match |
| **A parser that names a label drops the stored one first**, unless it is a stream's | Chosen. A filter on that label then reads each line |

## Memory

A reply is made whole after its calls have left. It had an allowance of 128 MiB outside the gateway's budget, which one caller could fill. It now takes from the search pool, in its caller's part.
A limit of half the pool failed: the request's own search may hold three fifths, so a lone request was refused as busy. A fifth always fits.

A tail gathered each round into one message, of up to 1.3 MB, outside any pool. With 99 tails that nobody read, during a backfill, a gateway's live heap reached 474 MB. With messages of 32 KiB it reached 281. Each is one run.

## Windows

A window has its end and not its start, and may end at any nanosecond. Our steps are the reverse, and start at multiples of their length. Shorter steps cannot make up for that: the common divisor is one nanosecond, and
logs with whole seconds lie on the edges. So an aggregate has a `Phase`. `sum by` of a count or a sum runs on the nodes. Quantiles go by value, so they are exact or refused, where our sketch is within 1%.

## Speed

Explore's two queries in ms, for one service, on 1.8 million container lines and 3 cores of a crowded machine. Each is the median of one run of 30 or 40. The page's request took 5 to 8 ms.

| build | 500 lines, 60 steps | 1,000 lines, 900 steps |
| --- | --- | --- |
| First: sums as rows of a table, and each line's fields renamed and sorted | 15.1 | 26.2 |
| Sums straight from the cells; one layout for lines with the same names | 10.7 | 15.4 |
| The histogram's remembered tally on the nodes; pooled buffers | 7.8 | 12.3 |

The changes of one row were not timed apart. The goal of 1.5 times the page is met for as many lines and steps as the page has, though one run for a level gave 1.57. It is missed for twice the lines and fifteen times the steps,
and for a rare ID, which as a substring takes 12 to 19 ms where the word takes 3.

Most of the first miss is the size of the answer. On 2 cores the page took 5.1 ms, our own search for 1,000 lines 7.1, Loki's 8.6, and the page itself with 1,000 lines and 900 steps 11.6.
So having the nodes render entries would gain about 1.5 ms. In three alternating runs the ratio was 2.25, 2.31 and 2.31. Moving windows in place of searching for them, with whole numbers
printed as such, gave 2.29, 2.26 and 2.33, which is no gain. Not checking a line for escapes twice then gave 2.13, 2.22 and 2.23.
For the rare ID, 83% of the nodes' time is matching the substring, once for each of the two queries. `|=` must find it inside a longer word, so the index of words cannot serve it.

## What the tests found

- A sum on the nodes kept the unwrapped label, which the same sum on the gateway dropped.
- `detected_level=~"[^e].*"` was refused: `regexp/syntax` misprints a class whose ranges touch.
- `net/http` forgets a WebSocket, so an open tail held up a gateway that was told to stop.
- Grafana's grammar refuses two forms that we take: filters joined by a space, and `offset` after `unwrap`.

**Tests.** `TestRandomQueriesAgreeWithTheNaiveEvaluator`, `TestAnswersEqualThoseOfOurOwnAPI` and `external_test.go` in `internal/read/loki`, and `FuzzQuery` in `internal/model/query/logql`.

## Speed beside the page

These are Explore's two queries at once, the lines and the volume chart, as a multiple of the time of [our page](../docs/web.md)'s one request for 500 lines and 60 steps. That took 4 to 7 ms in the first two rows.
They ran on 1.8 million container lines in 3 shards, with every member and the client on 2 cores of a crowded AMD EPYC. Line filters then tested only messages, and [now cost more](pushed-text.md#filters).

| filter | 500 lines, 60 steps | 1,000 lines, 900 steps |
| --- | --- | --- |
| a service, or a level | 1.2 to 1.4 | 2.1 to 2.3 |
| a common word: alone, in any case, or with a service | 1.1 to 1.4 | 1.9 to 2.1 |
| a rare ID, beside our substring `*88-4123*` (42 ms) | 0.4 | 0.4 |
| the same, beside our word `88-4123` (2 to 3 ms) | 6.0 to 7.6 | 7.8 to 8.4 |

```sh
go run ./tools/load backfill --url "$URL" --out records --seed 1 --epoch "$(date +%s)" --rate 1000 --shape container --bad-clocks=false
go test ./internal/read/loki -run none -bench Explore -benchtime 40x -gateway "$URL"
```
