# A LogQL selector misses lines of its stream

State: fixed

**Found by** an independent test of LogQL against Loki's documentation.

**How it showed.** `{app="web"}` misses a line of that stream whose structured metadata has another `app`. `{service_name="web"}` misses one whose text has `service=billing`, and a stream that is named only by `container_name`, `component` or the like.

**Cause.** Metadata is stored as labels are, so a repeated name becomes an array. `DerivedLabels` has 5 of Loki's 11 names, and goes by stored fields, which include those read from the text.

**Fix.** A push settles `service_name` from the stream's labels, and [keeps any label that the stored fields would not give](../../queries/pushed-labels.md). Metadata beside a label of its name is `NAME_extracted`.

**Cost.** A stream with none of Loki's names is `unknown_service`, whatever its text says. Lines that were stored earlier do not say which fields were labels, and stay as they were.

**Test.** `TestASelectorFindsItsWholeStream` and `TestAPushedLineHasTheLabelsThatLokiGivesIt` in `internal/read/loki`.
