# After an accepted loss, a resend repeats lines that a second resend made up

State: fixed

**Found by** an independent test of [the bound on the search for them](bug-edited-drop-rule-stalls-backlog.md), which brought it. No release has it.

**How it showed.** A drop rule was lifted in two steps, and 40 keyed requests were sent again after each. One of two shards was lost. One more resend stored a line twice for 5 to 7 of them.

**Cause.** The search allowed for the loss of a first try, but went past a resend's batches only if they could have expired or been removed.

**Fix.** One function, `toFollow`, decides for both whether their batches may be gone. The search behind those that only a fault can have taken stays within the limit of 400,000 lines.

**Test.** `TestLinesThatWereMadeUpTwiceOutliveALossOfTheOthers` in `write/intake`.
