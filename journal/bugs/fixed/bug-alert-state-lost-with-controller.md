# One machine's reboot loses every alert's state

State: fixed

**Found by** an independent test of alerts.

**How it showed.** The only gateway and the controller restarted together. An alert that had ended was never resolved, and missed runs were not made up.

**Cause.** States were only in memory.

**Fix.** Gateways keep them on disk. [The decision](../../interfaces/alert-order-and-notices.md) has the rest.

**Cost.** A synced write every 5 s on a gateway with rules, and two for each round of notices. An alert's values are on those disks while it lasts.

**Test.** `TestAlertsOutliveEveryMember` in `internal/read/alerting`.
