# A delete misses a pushed trace ID in base64

State: fixed

**Found by** an independent test of deletes.

**How it showed.** A delete of the ID matched no line, and Loki's API went on showing it.

**Cause.** Ingest respelled the field in hexadecimal. Only the pushed text kept the ID as sent, and no query reads that.

**Fix.** A pushed line keeps that spelling in `trace_id_original` or `span_id_original`.

**Cost.** One more field on such lines. Those stored earlier are found only by the ID in hexadecimal.

**Test.** `TestADeleteFindsAPushedIDInBase64` in `internal/read/loki`.
