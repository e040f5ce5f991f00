# A stage that we lack is searched for as text

State: fixed

**Found by** trying the questions of an outage.

**How it showed.** `service:api | join trace_id (…)`, `| stast count()` and `where took_ms / 1000 > 5` gave complete answers with no line. The only hint offered `OR` for the bar.

**Cause.** Only some thirty listed words were refused after a bar, and those even in a pasted line such as `INFO | worker | search done`.

**Options.** Refusing every bar would end the pasting of lines whose columns it divides. A longer list alone would refuse `web-1 | lookup failed`, and still miss every typo.

**Fix.** The words around the bar decide (`syntax/bars.go`). It is a stage if a function such as `count()` follows, or a known stage's word with arguments of a stage's shape, or if `*`, a sure filter or a `where` comes
before it. A known word is also a stage unless a column such as `web-1` comes before it, or English follows. After a bar that was text, only the function counts. In `where`, arithmetic, functions and a comparison of two fields are refused.

**Second fix.** `status>=500 | geoip client_ip` was still text: its word was in no list, and a comparison did not count as a sure filter. No list can be whole, so a new query now has the opposite default. The first bar before any word in lower case is refused, unless a time comes before it, it divides a log's columns, or a sentence follows. After a filter, a phrase or a wildcard, any word is refused. The cost is that a pasted `web-1 | cache miss` needs quotes, which the error offers.

**Limit.** `88-4123 | lookup users` is [refused only in a new query](../../queries/ambiguous-queries.md). `web-1 | lookup failed` reads as English, so it is text, with a hint. `web-1 | sort by name` is refused, and the error gives its quoted form.

**Tests.** `TestAStageThatWeLackIsRefused`, `TestAnyWordThatMayBeAStageIsRefusedInANewQuery`, `TestAPastedLineWithBarsIsText` and `TestWhatMayBeAStageGetsAHint` in `internal/model/query/syntax`.
