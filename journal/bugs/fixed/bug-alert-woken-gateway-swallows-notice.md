# A woken gateway makes an alert fire with no notice

State: fixed

**Found by** an independent test of alerts.

**How it showed.** An alert was resolved and became pending again while its first gateway was paused. It then fired, and nobody was told.

**Cause.** `Merge` put the old firing alert, already told, in the place of the pending one.

**Fix.** It does so only if no run between can have lacked the row, and tells again wherever two states may have said different things.

**Cost.** More repeats after a pause or a cut.

**Test.** `TestAMergeRevivesNoAlertThatHasEndedSince` in `internal/model/alert`, and `TestOverlappingFaults` in `internal/read/alerting`.
