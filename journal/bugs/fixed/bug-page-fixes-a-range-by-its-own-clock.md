# The page says "Complete" over other minutes, after the gateway refused the range

State: fixed

**Found by** an independent tester of the page.

**How it showed.** A gateway had just started, and refused "Last 30 minutes" as busy, since it had no time yet. In a browser whose clock was an hour behind, the patterns then said "Complete, No line matches" over 300 recent errors.

**Cause.** With no range in the summary, the page made an absolute one from its own idea of the time, and asked for the chart, the fields and the patterns with that.

**Fix.** Only an answer from at least one shard fixes the range. Otherwise it stays relative, and the gateway resolves or refuses it. That also covers a range from [one machine's clock](bug-first-machine-up-sets-the-time.md).

**Cost.** After such a search, the chart and the patterns can cover ranges that are some moments apart, and a copied link is relative.

**Test.** `TestARangeThatTheClusterDidNotFixStaysRelative` in `web`.
