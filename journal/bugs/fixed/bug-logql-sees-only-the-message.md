# LogQL's line filters see only the message of a JSON line

State: fixed

**Found by** comparing answers with what LogQL means for the text that was pushed.

**How it showed.** Push `{"msg":"paid","user":"ann"}`. Then `|= "ann"` finds nothing, and `!= "ann"` keeps the line. `regexp` and `pattern` see only `paid`.
`json | __error__=""` keeps plain text. Each answer has the status 200.

**Cause.** Ingest stored the message and the other members apart, and did not keep the text. Nothing then told such a line from plain `paid` with the label `user`.

**Fix.** The line keeps [a skeleton of its text](../../queries/pushed-text.md). In a line without one, a filter sees the message and every field's value.

**Test.** `TestAPushedLineReadsAndFiltersAsItsText`, in `internal/read/loki`.
