# A rule makes up its runs before the senders have retried

State: fixed

**Found by** an independent test of alerts.

**How it showed.** After 50 s without a gateway, a panic that was logged meanwhile never fired, and a rule on silence did.

**Cause.** Missed ranges were run as soon as searches answered, while their lines were still with the senders.

**Fix.** A late rule discards its first answer, and waits 10 s, which is longer than `ship` waits between tries. Lines that come later still must be allowed for in `over`.

**Cost.** Those 10 s. To win them back, a failed run is tried every 4 s, not 16.

**Test.** `TestMissedRunsWaitForTheLinesThatTheOutageHeldUp` in `internal/read/alerting`.
