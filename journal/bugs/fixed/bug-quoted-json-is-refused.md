# A quoted piece of JSON is refused

State: fixed

**Found by** a benchmark that pastes parts of messages. About one job in 9,000 failed.

**How it showed.** `"ok\":true}"` got 400, with the advice to put JSON in quotes.

**Cause.** The expression that [recognises members of an object](../../queries/ambiguous-queries.md) took the escaped quote for the end of a name.

**Fix.** It reads escapes as the parser does.

**Test.** `TestAnyQuotedPhraseIsAccepted` in `internal/model/query/syntax` quotes random text in eleven places of a query. Its first version joined random pieces of syntax, and passed 10,000 phrases with the bug in place. With slices of a real JSON record it fails at once. It found no other refusal.
