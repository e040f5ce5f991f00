# Unknown parameters

**Decision.** One table, in `internal/model/params`, lists what each call of our own API takes. Anything else is refused, and the error names the nearest parameter.

## The problem

A count with `query=level:error`, which is Loki's name for `q`, gave 455,150 where the answer was 2,503, and was marked complete. `start` and `end` gave the last 30 minutes. Scripts and agents guess such names, and nobody reads their answers closely.

Looking for other parts of a request that were dropped in silence found these:

| request | what happened |
| --- | --- |
| `q=a&q=b`, or `q` in both the URL and the form | one value was used |
| a GET with a body, as Elasticsearch's users send | the body was ignored |
| JSON posted with curl's default content type | it was read as one unknown name |
| `curl -F q=@file` | the file was ignored |
| `{"names": [...], "confirm": false}` to `nodes/remove` | all operations share one Go type, so it was no unknown member. What looked like a dry run went ahead |
| `ingest?datset=pay`, or a `%` or `;` that spoils `dataset` | the lines went to the default dataset |

## Options

| option | outcome |
| --- | --- |
| A hint in the summary | A program does not read hints, and the answer stays wrong |
| Accept other stores' names | `limit` and `start` mean different things in each store, and typos remain |
| Record which names a handler has read, and refuse the rest | No table to keep, but handlers read some names only on some paths, and a stream has begun by then |
| Read `openapi.yaml` when a gateway starts | One source, but it puts a parser of OpenAPI in the program, and cannot say which admin operation takes which member |
| One middleware that reads every body | A read's deadline starts in its handler, so the time to receive its form would no longer count |
| **A table, checked by `ReadForm` for forms and by a middleware for the rest** | Chosen. A test holds the table, and a running gateway, to `openapi.yaml` |

A call that reads a form and is not in the table takes nothing, so a forgotten entry shows at once.

## Exceptions

- Ingest answers 503, since shippers discard their lines on a 400. `GET /api/v1/ingest` checks nothing, since a shipper may test its health with the URL that it posts to.
- Loki's, Elasticsearch's and OTLP's paths keep their own rules. So do signing in and out: a sign-out must never fail for a stray parameter.
- The same value twice is accepted, since it has one meaning.
- The bodies of `admin/backup/` are a protocol between releases, which skips what it does not know.

## Surprises

The description lacked two things that worked: `zone` for a probe, and `trace` for `fields`, `context` and `tail`. Our own page sent `dataset` and `subquery_range` with every request, `parse` included. The client, the terminal and the tools sent nothing unknown.
