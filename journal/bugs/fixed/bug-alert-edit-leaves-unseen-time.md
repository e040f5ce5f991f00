# An edit that shortens a rule's range leaves some time unseen

State: fixed

**Found by** an independent test of alerts.

**How it showed.** A rule over 40 s became one over 8 s, 11 s after a run. A panic from just after that run never fired, and nothing was called skipped.

**Cause.** An edited rule owed nothing from before the edit, however little its first range covered.

**Fix.** Each run's range reaches back to the run before it, or the rule says which runs it skipped. So an edited rule makes up those that it needs, up to 60 of the last 5 minutes, and notes the rest.

**What was weighed.** Making up all of them would leave the rule late, and raise `AlertRuleFailing` for a mere edit. A last run of the old rule would page by a threshold that had just been corrected. One run over a longer range would change what a count means.

**Cost.** Up to 60 more runs after such an edit.

**Test.** `TestAnEditToAShorterRangeLeavesNoTimeUnseen` in `internal/read/alerting`, and `TestAnEditNotesTheRunsThatItCannotMakeUp` in `internal/model/alert`.
