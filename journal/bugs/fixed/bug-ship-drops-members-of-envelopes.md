# `ship` drops some members of Docker lines and OTLP exports

State: fixed

**Found by** a test of the real programs.

**How it showed.** The first of two `log` members was lost, and so was whatever stood beside `resourceLogs`.

**Cause.** Each reader kept only what it expected.

**Fix.** A line that repeats a member is not Docker's, and is sent as a record. An export's other members go to each of its records, under `export`.

**Test.** `TestAnEnvelopeLosesNoMember` in `internal/write/ship/parse`.
