# A stage reads by other rules than ingest

State: fixed

**Found by** an independent tester.

**How it showed.** `* | where level:warn` found a line that `* | logfmt | where level:warn` did not. So did `total>15` on `total=30,`. And `user='ann lee'` gave `'ann`.

**Cause.** The stages had their own readers for lists, objects, repeated keys and levels, and what they read replaced the stored field.

**Fix.** Ingest and the stages share package `model/unpack`, which also reads single quotes, and drops a list's commas wherever its pairs stand. `json` and `logfmt` never change a field. A different value goes to `NAME_extracted`.

**Options.** Dropping the other value would hide the `code` inside a wrapped record behind the wrapper's. A group of `extract` still replaces a field of its name: the query asked for that name, and keeping the stored value would mislead as much.

**Cost.** Reading a logfmt line at ingest went from 126 to 143 ns, the least of 15 runs of `BenchmarkRead`.

**Limit.** A stage keeps names as they are written. It does not make `level` of `severity`, as ingest does.

**Tests.** `TestPairs` in `internal/model/unpack`, `TestStagesMakeAndTestFields` in `internal/model/query/syntax`, and `TestACompleteAnswerDoesNotMislead` in `internal/read/search`.
