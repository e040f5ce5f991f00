# Only the first part of a body is stored, under a success reply

State: fixed

**Found by** an independent tester of the connectors.

**How it showed.** A `deflate` body of two zlib streams got 200 by JSON lines, `_bulk` and OTLP, with half of its lines stored. A second message in a gRPC call was ignored under OK.

**Cause.** Both readers stopped at their first end, and nobody checked that the input was used up.

**Fix.** Deflate streams are read one after another, and anything else that follows one gets 400. A gRPC call with more after its message is refused.

**Cost.** A sender that pads its deflate body with other bytes is now refused, as it is with gzip.

**Test.** `TestABodyIsReadToItsEndOrRefused` in `internal/write/intake`.
