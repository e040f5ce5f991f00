# Pasted `localhost:8080`, `/api/` and `-5` are read as syntax

State: fixed

**Found by** a review of the documents.

**How it showed.** `localhost:8080` found nothing, as a filter on a field, and `got -5` left out the line that has it. Both answers carried
[a hint](../../queries/hints-from-data.md) with the quoted spelling. `/api/` is an expression, and also found `api`, with no hint.

**Cause.** The same characters spell a filter, an expression and a negation.

**Fix.** Each keeps its meaning, and gains only lines that say what was typed (`query/as_typed.go`).

- `name:value` matches as text in a line that lacks the field. A line that has the field is judged by it alone, and no other line has a say, so a query means the same at any time.
  `level`, `host` and `service` stay pure filters: `level:error` never finds a line that only mentions it.
- `-5` also matches the negative number. `java -jar` and `404 NOT FOUND` also match that very phrase.
- `/api/` always found its line. It now has a hint with the quoted spelling.

**What was weighed.** Letting any `-word` match as text would make `error -debug` find `java -debug`, and `-4123` find `88-4123`. So a word needs its neighbour, and a number must
not end a word. `NOT` needs its capitals, or `payment NOT authorized` would find the lines that it is typed to leave out.

**What went wrong.** The first form checked only numbers for what came before the minus, and only in ASCII. An independent tester of it found that `-proxy timeout` matched
`kube-proxy timeout`, so a delete removed the very line that it was typed to spare. The minus must now follow a space, an opening bracket or the like.

**What stays.** Such a query also finds the lines that its syntax selects, with a hint for numbers and for options of the usual shapes. A lone `-jar` or `NOT FOUND` is only a
negation, and `status:500` does not look at the text of a line that has a `status`. Each is the documented meaning, and nothing in the query says otherwise.

**Cost.** A change of meaning: these queries match more lines, and their negations fewer, in a delete too. A filter costs a search for its text among the lines that lack its field.
These are the CPU-ms of one job on one shard, in three alternating runs of `BenchmarkWorkload/untidy` over 8 minutes, with `-workload-query`. A filter on `level`, `host` or `service` is parsed as before.

| query | before | after |
| --- | --- | --- |
| `status:500` | 2.0, 1.8, 1.6 | 3.2, 3.1, 2.0 |
| `level:error status:500 timeout` | 0.66, 0.83, 0.69 | 2.1, 2.1, 2.1 |
| `error -healthcheck` | 9.1, 10.0, 10.1 | 9.6, 8.9, 11.2 |

**Test.** `TestPastedTextFindsItsLine` in `cmd/shardlight`. `TestPastedTextThatIsAlsoSyntaxFindsItsLine` and `TestSyntaxGainsOnlyLinesThatSayWhatWasTyped` in `internal/model/query/syntax`.
