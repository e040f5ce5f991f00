# Quiet senders wait for seconds while others replay a backlog

State: fixed

**Found by** a run on 600 machines.

**How it showed.** While 4,000 senders replayed a backlog, quiet ones waited 7 s.

**Cause.** Their small requests queued behind the backlog.

**Fix.** Gateways share by bytes in one fair queue, and small batches pass full windows. See [admission](../../searching/admission.md). On one machine the p99 of that
wait is 92 to 366 ms. It has not been measured again on 600.

**Cost.** None.

**Test.** `TestABoundedAmountOfSmallBatchesPassAFullWindow` in `internal/write/ingest`; `TestNoisyCallerStarvesNobody` in `internal/server/gateway`.
