# A LogQL parser overwrites `NAME_extracted`

State: fixed

**Found by** a test of LogQL's parsers.

**How it showed.** A line that did not come by Loki's protocol had the fields `app` and `app_extracted`, and `app=inner` in its text. After `logfmt`, the stored `app_extracted` was gone. A second parser likewise replaced the first one's value.

**Cause.** A value that was moved beside its label was set without a look at what was there.

**Fix.** The first value counts there too. On a pushed line, a parsed value still replaces metadata of that name.

**Test.** `TestAParserKeepsTheValueThatIsBesideALabel` in `internal/read/loki`.
