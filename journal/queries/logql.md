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

The index has text without its colour codes. So values that have one [need a second leaf](../bugs/fixed/bug-logql-misses-text-in-colour-codes.md).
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

## Explore at Grafana's size

[The guide](../../docs/loki.md#speed) sums up the current figures, which are [below](#how-the-guides-figures-were-taken). The goal of 1.5 times the page is still missed for 1,000 lines and 900 steps. These are three alternating runs, and the later build also has other work on nodes:

| filter | container, before | after | plain, before | after |
| --- | --- | --- | --- | --- |
| a service | 1.4 to 1.6 | 1.0 to 1.3 | 1.8 to 2.1 | 2.5 to 3.1 |
| a level | 2.4 to 2.7 | 2.2 to 2.3 | 1.9 to 2.2 | 2.1 to 2.8 |
| a common word | 2.3 to 2.8 | 1.6 to 1.9 | 1.5 to 2.1 | 1.5 to 1.9 |
| a rare ID, beside our substring | 1.4 to 1.5 | 1.4 to 1.5 | 1.4 to 1.9 | 1.2 to 1.3 |
| the same, beside our word | 4.6 to 6.5 | 3.4 to 5.0 | 4.2 to 5.2 | 3.8 to 5.0 |

Twenty replies of each shape had the same bytes in both builds.

The two plain rows that got worse were timed in a node's first seconds, and the likely cause is the first touch of its huge pages. With all members on two cores, those rows were
2.0 to 2.9 just after a start, 1.9 to 2.1 with huge pages off, and 1.8 to 2.0 once warm. The earlier build had 2.0 to 2.3.

What each change gained, from one profile or run, with all members on two cores:

| change | before | after |
| --- | --- | --- |
| A first round allows 1.5 KiB a line, not 1. Container lines always took a second, and the lines that a plan remembers were copied anew each time. A page on few shards reserves half as much again | 9.4 ms for the lines | 6.3 |
| Lines become entries as they arrive, with their escapes left in | 2.3 ms of the gateway's CPU | 1.7 |
| Their names are read along a tree, in place of a hash and a comparison (`BenchmarkAThousandEntries`, three runs) | 0.77 to 0.86 ms | 0.62 to 0.67 |
| A chart's steps get a counting sort, and counts no list of results | 2.0 ms of the gateway's CPU | 1.3 |
| Plans with one filter borrow each other's matches. That saves CPU, and so time only where cores are short | 1.7 times our substring | 1.2 |
| Not kept: a node makes each key of a chart once | 0.94 ms of the nodes' CPU | 0.90 |

Waiting for the other plan's matches was rejected by reasoning: it may be paused, and need the waiter's permit.

**What is left.** For plain lines, the log query takes as long as our own search for 1,000 lines, which is as long as the whole page. Where one shard has more than its share of the lines, a second round adds
about 1.5 ms. The page avoids that by sizing its credit from its histogram. A rare ID spends three quarters of the nodes' time in the groups whose slots might hold it.

## How the guide's figures were taken

Each range has the medians of three runs, on 1.8 million lines in 3 shards, just after a restart. Each node and the gateway had 2 cores of a busy AMD EPYC, which the client shared. Only the IDs were new queries.

Grafana's Explore asks for a volume chart and 1,000 lines, or its `maxLines`. That took 2 to 15 ms. The table gives the time as a multiple of [our page's](../../docs/web.md) for 500 lines and 60 steps.

| filter | 500 lines, 60 steps | 1,000 container lines, 900 steps | 1,000 plain lines, 900 steps |
| --- | --- | --- | --- |
| a service | 0.7 to 1.2 | 1.0 to 1.3 | 2.5 to 3.1 |
| a level | 1.0 to 1.2 | 2.2 to 2.3 | 2.1 to 2.8 |
| a common word | 0.9 to 1.4 | 1.6 to 1.9 | 1.5 to 1.9 |
| a rare ID, beside our substring `*88-4123*` | 1.2 to 1.7 | 1.4 to 1.5 | 1.2 to 1.3 |
| the same, beside our word `88-4123` | 3.8 to 5.7 | 3.4 to 5.0 | 3.8 to 5.0 |

`|=` finds text inside a longer word, so the index of IDs cannot serve it.

The commands were:

```sh
END=$(date +%s)
go run ./tools/load backfill --url "$URL" --out records --seed 72 --epoch "$END" --rate 1000 --shape container --bad-clocks=false
go test ./internal/read/loki -run none -bench Explore -benchtime 30x -gateway "$URL" -epoch "$END"
```

## Details that the guide leaves out

The tests use Grafana's calls, its grammar, and another Loki client. Mixed `and` and `or` get 400 because Loki's manual and its grammar read them differently.
Of two parsed values the first counts, as in Loki. Where a line's pushed labels are not known, a bare parser makes no `NAME_extracted` if the line has that field too.

## Rare differences from Loki

- If a line's [text is not known](../../docs/loki.md#a-lines-text), or it predates release 0.3.2, the [stream's labels](../../docs/loki.md#labels) count as its pushed labels. A bare `json` or `logfmt` keeps its fields, and puts a different value in `NAME_extracted`.
- A tail knows only the dotted field names of the 6 hours before it began. After its `limit` stored lines, it gives up to 1,000 with future timestamps.
