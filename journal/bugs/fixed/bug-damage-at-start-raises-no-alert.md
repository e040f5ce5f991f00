# Damage that a node finds as it starts can raise no alert

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A node that Prometheus had not seen for an hour started, found its log damaged, and repaired it. `ShardlightDiskTrouble` did not fire.

**Cause.** The counter was 1 from its first sample, so it never rose.

**Fix.** The rule also fires for a counter above 0 that had no sample an hour earlier.

**Cost.** A new Prometheus fires for an hour for any damage since a node's start.

**Test.** `packaging/testdata/alerts.yml`.
