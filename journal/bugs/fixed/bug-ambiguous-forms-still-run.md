# Three forms of stuck text and backslashes still ran

State: fixed

**Found by** an independent test of [their refusal](../../queries/ambiguous-queries.md).

**How it showed.** `host="w-1"*0` found nothing. `-host:web*"-prod"` and `-x\-id:5` matched every line, in a delete too.

**Cause.** The parser forgot the stuck text when it took a filter with `=` for text. It looked for none before the quotes, and for no escapes in a name.

**Fix.** A new query is refused for each.

**Cost.** Pasted `size="2"*3` needs quotes.

**Test.** `TestANewQueryMayNotBeAmbiguous` in `internal/model/query/syntax`.
