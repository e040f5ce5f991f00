# Lines under a mistaken name were acknowledged, and not stored

State: fixed

**Found by** an independent test of ingest.

**How it showed.** A Loki push in JSON with `"Values"`, or an OTLP export with `"LogRecords"` or with no `scopeLogs` around its records, got success and stored nothing.

**Cause.** Both protocols let a reader skip members that it does not know. Only the outermost list was required.

**Fix.** A stream, a resource or a scope gets 400 if it has no list of a known name, and another member is an array or an object with something in it. Beside a known list, such a member is still skipped, as OTLP asks. The rule for OTLP has since been [narrowed](bug-refusals-ignore-the-protocol.md).

**Test.** `TestLinesUnderAMistakenNameAreRefused` in `internal/write/intake`.
