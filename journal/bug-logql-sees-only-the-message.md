# LogQL's line filters see only the message of a JSON line

State: open

**Found by** comparing answers with what LogQL means for the text that was pushed.

**How it showed.** Push `{"msg":"paid","user":"ann"}`. Then `|= "ann"` finds nothing, and `!= "ann"` keeps the line. `regexp` and `pattern` see only `paid`.
`json | __error__=""` keeps plain text. Each answer has the status 200.

**Cause.** Ingest stores the message and the other members apart, and does not keep the text. Nothing then tells such a line from plain `paid` with the label `user`.

**What remains.** Only keeping the pushed text would be exact. Matching the fields' values too would also match labels, and still miss `|= "\"user\":\"ann\""`.
[LogQL on our own plans](logql.md#stages) has the other options. Meanwhile `| user="ann"` finds the line.

**Test.** `TestALineFilterSeesEveryMemberOfAJSONLine`, in `internal/read/loki`, is expected to fail.
