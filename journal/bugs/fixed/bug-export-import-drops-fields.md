# Moving a wide line to another cluster drops all its fields

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** `search -o json | ship` said that it had saved a line of 1,000 fields, which arrived with none. A value that was not UTF-8 arrived changed, beside a field `quoted.user`.

**Cause.** The export's own four members put the record past the limit, so `fields` was folded into one text. The unwrapping then removed `fields`, which it took for an empty `{}`. It did not know `quoted`.

**Fix.** An export is unwrapped before the limit is applied, `fields` is removed only if empty, and `quoted` gives the values their bytes.

**Cost.** None.

**Test.** `TestAnExportedLineKeepsEveryField` in `internal/write/intake/normal`.
