# After `recover`, retention lagged by the age of the last change of settings

State: fixed

**Found by** an independent test of the archive.

**How it showed.** With a retention of 10 s, lines lasted 85 s.

**Cause.** The time that retention had reached was only in the charter, which is written when the settings change.

**Fix.** That time has a small record of its own, written each 32nd of the shortest retention, and at least every 10 minutes. Taking the new cluster's clock would be simpler, but a recovery after three weeks would then expire everything at once.

**Cost.** A few requests each time, on three nodes.

**Test.** `TestARecoveryTakesOverTheTimeThatRetentionHadReached`.
