# A masked value stays in the field `service`

State: fixed

**Found by** an independent test of rules.

**How it showed.** `service_name=\S+` masked that pair and its field, and `service` kept the value.

**Cause.** Ingest fills `service` from other names, and masks did not know that.

**Fix.** It is masked with its source. That is a copy of masked text only where the message names it.

**Cost.** None.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `internal/model/rules`.

**What went wrong.** The first fix took any field of equal value for the source, so `user=\S+` masked `service=postgres` beside `user=postgres`.
