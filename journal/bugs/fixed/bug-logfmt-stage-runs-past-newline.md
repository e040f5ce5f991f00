# `| logfmt` runs a value on past a newline

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** In `took=250` followed by a stack trace, the value took in the next line's first word, so `sum(took)` was a complete 0. A quoted last value, or a coloured key, gave no field.

**Cause.** The reader of pairs ended a value only at a space or a tab. Ingest gives it one line without colours, and the stage gave it the whole message.

**Fix.** A newline or a carriage return ends a value too, and the stage reads the text without its colours.

**Cost.** None.

**Test.** `TestLogfmtValuesEndWithTheirLineAndIgnoreColours` in `internal/model/query/syntax`.
