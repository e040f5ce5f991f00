# LogQL's parsers give other labels than Loki's

State: open

**Found by** an independent test of LogQL against Loki's documentation.

**How it shows.** After a bare `json`, a series has ingest's own fields, such as `time_original`. A repeated name is an array, not its first value. `regexp` drops a label that an earlier `logfmt` parsed. `json a="b", b="c"` leaves `b` as stored.

**Cause.** Parsers reuse the fields that ingest read by its own rules: see `addSeries`, `dropStored` and `readsStored` in `logql`, and `addParsed` in `query`.

**What is fixed.** A division by zero gives NaN, not an infinity: `TestADivisionByZeroIsNotANumber`. No fix was tried for the rest.

**Test.** `TestParsersGiveTheLabelsOfTheText` in `internal/read/loki` is expected to fail.
