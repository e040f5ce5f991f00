# A masked trace ID stayed in hex

State: fixed

**Found by** a review of the masks.

**How it showed.** Under `traceId=\S+`, a `traceId` in base64 was masked, and `trace_id` kept the same ID in hex.

**Cause.** Masks know copies by their text, and ingest respells such an ID.

**Fix.** `trace_id` and `span_id` are masked whole if any of their base64 is covered, in a field or in the message.

**Cost.** A mask is no part of a batch's ID. So if a half-saved request is retried at a gateway of 0.3.2, or the other way round, one replica can hold such a line as 0.3.2 masked it.

**Test.** `TestAMaskedTraceIDLeavesNoHexCopy` in `internal/write/intake`.
