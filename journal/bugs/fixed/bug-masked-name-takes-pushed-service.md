# A masked field of equal value takes a stream's service

State: fixed

**Found by** an independent test of rules.

**How it showed.** Under `\bname=\S+`, the line `{"name":"postgres"}` of the stream `{component="postgres"}` had its `service_name` masked, so a selector missed it.

**Cause.** The service followed the best-named field of its value, even one from the text or the metadata.

**Fix.** A line's list of labels starts with the one that gave its service, and the service follows that one.

**Cost.** None.

**Test.** `TestAMaskReachesAHiddenLabel` in `internal/read/loki`.
