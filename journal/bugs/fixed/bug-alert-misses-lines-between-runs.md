# An alert rule could leave time between its runs' ranges

State: fixed

**Found by** a review of the fix to the page, which alone refused such a rule.

**How it showed.** The settings file and the API took `every: 1h` with the default `over` of 5 minutes. No run covers the other 55.

**Cause.** Nothing on the server compared the two.

**Fix.** Every change of the settings refuses a new or changed rule whose `every` is longer than its `over`.

**What remains.** A rule that is stored, or that a role has in a backup, runs as it was written. A wider range would change what its threshold means.

**Cost.** A settings file with such a rule must be mended before a new cluster takes it.

**Test.** `TestOnlyAStoredRuleMayLeaveTimeBetweenItsRanges` in `model/settings`.
