# A plan on the wire

**Decision.** A gateway parses a query once, and sends the nodes a tree. A stage is a type.

## The problem

Queries travelled as text, and each node parsed them again. That had four costs.

- Every guess about pasted text was part of the protocol. Two releases could read one query differently, in an answer marked complete.
- A gateway could change a query only by spelling it out and parsing that. If the longer text passed a limit, `level:warning` went unwidened.
- A second language would have had to be translated into our text, with its quoting and its guesses.
- A stage was an enum that five functions tested, so two people could not add stages side by side.

## The design

A plan is a filter, line stages, an optional aggregate, and table stages. Package `query` has it, with the matchers and the constructors. Package `query/syntax` has the
parser and the hints, and uses only what `query` exports. So those constructors are known to be enough for a language. Storage imports the parser only through a stored delete.

| part | runs on | interface |
| --- | --- | --- |
| `extract`, `json`, `logfmt`, `size`, `where` | nodes | `LineStage`: the fields that it reads and makes, its condition, its code for one line, and its encoding |
| `stats` | both: states on nodes, merged by the gateway | `Stats`, with package `agg` |
| `top` | the gateway | `TableStage`, as [Stages that finish a question](stages.md) has it |

`Reads` and `Makes` decide which columns a node loads, and whether an index can serve a field. A stage's name on the wire is its word, so two new stages cannot take one number.

A `search.Call` takes parameters and a context, and writes to a `Sink`. `http.go` is the only file of the package that knows HTTP. A delete used to forge an HTTP request to run a count.

## Options for the encoding

| option | outcome |
| --- | --- |
| Canonical text, with everything quoted | Rejected by reasoning. It keeps the parser on the nodes, and the text's limits on a rewritten plan |
| The tree with all that a leaf derives, such as its terms | Rejected by reasoning. It is several times larger, and a node would have to trust terms that decide what its index skips |
| **The tree with each leaf's operands** | Chosen. A node builds the leaf with the constructor that the parser used |

| query | text | plan | parse | decode |
| --- | --- | --- | --- | --- |
| `level:error service=payments 88-4123` | 36 bytes | 89 | 13 to 14 µs | 6.5 to 7.2 µs |
| `/took 5\d\d ms/ \| json \| where a>1` | 34 | 72 | 16 µs | 13 to 14 µs |

Those are three runs of `BenchmarkPrepare` on a crowded machine. A node does either once for a query, and then finds the plan in its cache, by its bytes. Whole searches were not timed before and after.
A plain `stats count()` is sent without its aggregate, so it now shares a cache entry with the search for the same lines.

**Unknown fields.** Everywhere else a reader skips what it does not know. A node that skipped part of a plan would answer another question. Checking each field for that would be easy to forget in a new stage. So the decoder
encodes what it has read, and compares. That one check also refuses operands that an operator does not take, and is included in the times above.

**A wrong guess.** The decoder was to hold expressions to the query's budget of 2,000 steps. But `java -jar` also matches as typed, by an expression that the parser makes and
does not charge, and a query may have a thousand of those. They became `Literal`: text and three flags, from which each node makes the expression.

**A new limit.** The text names a field once for a whole group, and the plan once for each term. A name of 1,000 bytes before 1,000 terms is now refused, at 512 KiB.

## What is left

- Counts, statistics and patterns share a request with one `Aggregate` and one `Outcome`, the counter's rounds, and `eachPart`, which gives each line once. They still sum the parts in three tables.
  A count's has dense arrays for histograms, and the patterns' folds templates. They should become one when states are merged as they arrive, since that rewrites all three. Samples are still a kind of count.
- Hints from the data need the parsed text. A call whose plan comes from another language gets only those about left-out values.

**Tests.** `TestADecodedPlanMeansTheSame`, `TestWhatANodeCannotRunIsRefused`, `TestThePlansBytesStayTheSame` and `FuzzDecode` in `internal/model/query`.
