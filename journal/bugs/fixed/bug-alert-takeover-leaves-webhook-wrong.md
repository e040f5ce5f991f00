# After a takeover a webhook's last notice stays wrong

State: fixed

**Found by** an independent test of alerts.

**How it showed.** A gateway stopped just after a notice, and the alert changed back. The next gateway owed nothing.

**Cause.** The notice left before its state was shared.

**Fix.** It is recorded first. [The decision](../../interfaces/alert-order-and-notices.md) has the rest.

**Cost.** A notice leaves up to 0.2 s later, up to 2 s beside a hung disk, and up to 5 s as control goes down.

**Test.** `TestOverlappingFaults` in `internal/read/alerting`.
