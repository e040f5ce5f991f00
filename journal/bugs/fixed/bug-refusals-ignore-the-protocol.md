# Refusals did not follow the sender's protocol

State: fixed

**Found by** an independent reading of OTLP's specification and Loki's handler, and by an operator's trial.

**How it showed.**

- An OTLP export with a wrong token got JSON of another shape, and not a `google.rpc.Status`. So the exporter showed no reason, just where it drops its lines.
- OTLP's JSON got 400 for a list that the gateway did not know, if no known list stood beside it.
- A Loki push in plain JSON got 400 under `Content-Encoding: snappy`, which Loki ignores.
- `_search` with a search token, and `/v1/traces` with an ingest token, got 403, which asked for the other scope. Neither is served with any scope.

**Cause.** The guard answered before the protocol's handler, in one form for all. The [check for lines under a mistaken name](bug-lines-under-a-mistaken-name-are-acknowledged.md) took any unknown list for lines.

**Fix.** `guard.Refuse` writes OTLP's form on OTLP's paths, so the limit of connections does too. An unknown member is refused only if it has a record's names somewhere in it, such as `body` or `message`. A body that is valid JSON is not decompressed. A path that is not served gets 404 with any working token.

**Test.** `TestRefusalsSayWhatIsWrongInTheSendersProtocol` in `internal/server/gateway`, and `TestLinesUnderAMistakenNameAreRefused` and `TestLokiJSONUnderASnappyHeaderMayBePlainOrCompressed` in `internal/write/intake`.
