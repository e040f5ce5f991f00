# LogQL's parsers give other labels than Loki's

State: fixed

**Found by** an independent test of LogQL against Loki's documentation.

**How it showed.** After a bare `json`, a series has ingest's own fields, such as `time_original`. A repeated name is an array, not its first value. `regexp` drops a label that an earlier `logfmt` parsed. `json a="b", b="c"` leaves `b` as stored.

**Cause.** Parsers reuse the fields that ingest read by its own rules: see `addSeries`, `dropStored` and `readsStored` in `logql`, and `addParsed` in `query`.

**Fix.** Parsers and series [go by where a label comes from](../../queries/pushed-labels.md). A division by zero gives NaN, not an infinity.

**Cost.** A second parser no longer adds `NAME_extracted` for a label that the first has parsed. A filter after a parser is slower, unless it names up to 8 values.

**Test.** `TestParsersGiveTheLabelsOfTheText`, `TestAPushedLineHasTheLabelsThatLokiGivesIt` and `TestParsersOnALineOfAnotherProtocol` in `internal/read/loki`. `TestADivisionByZeroIsNotANumber`.
