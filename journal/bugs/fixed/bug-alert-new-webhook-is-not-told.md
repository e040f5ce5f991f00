# A new webhook is not told of firing alerts

State: fixed

**Found by** an independent test of alerts.

**How it showed.** After a change of `notify.webhook`, the new one heard only `resolved`.

**Cause.** What was told went by the kind of receiver.

**Fix.** The state has a hash of each URL, and tells a new one afresh.

**Cost.** The upgrade repeats each firing notice.

**Test.** `TestANewWebhookHearsWhatIsFiring` in `internal/read/alerting`.
