# A LogQL selector misses lines of its stream

State: open

**Found by** an independent test of LogQL against Loki's documentation.

**How it shows.** `{app="web"}` misses a line of that stream whose structured metadata has another `app`. `{service_name="web"}` misses one whose text has `service=billing`, and a stream that is named only by `container_name`, `component` or the like.

**Cause.** Metadata is stored as labels are, so a repeated name becomes an array. `DerivedLabels` has 5 of Loki's 11 names, and goes by stored fields, which include those read from the text.

**What remains.** No fix was tried. More names alone would let more of a line's text pass for its service. A push must settle the name from the stream's labels.

**Test.** `TestASelectorFindsItsWholeStream` in `internal/read/loki` is expected to fail.
