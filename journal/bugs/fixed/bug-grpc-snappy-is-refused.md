# OTLP over gRPC is refused if it is compressed with `snappy`

State: fixed

**Found by** a reading of the manual, which listed `snappy` among the encodings and said nothing else of gRPC.

**How it showed.** A call under `snappy` got `UNIMPLEMENTED`, which an exporter does not retry. Nothing that had been acknowledged was lost.

**Cause.** gRPC means the framed format by that name, and only the block format was read.

**Fix.** Both are read, on every protocol. Their first bytes tell them apart.

**Test.** `internal/write/intake/snappy_test.go`.
