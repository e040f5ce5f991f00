# A shorter retention makes a resend repeat its made-up lines

State: fixed

**Found by** an independent test of [the bound on the search for them](bug-edited-drop-rule-stalls-backlog.md), which brought it. No release has it.

**How it showed.** A rule dropped 900 of a keyed request's 1,000 lines. It was lifted, and a resend made up for them in another dataset. The first dataset was given a shorter retention, which took the first try. One more resend left 1,900 lines.

**Cause.** The search was skipped unless the horizon had reached the resend, which was taken to have renewed the first try. But it renews a batch only as far as the retention of its own time needs.

**Fix.** Any batch of a dataset with a horizon may have expired. If the horizon has not reached the resend, the search also ends after 400,000 lines, as it does for a loss. A request that passes that limit [can still repeat its lines](bug-many-resends-repeat-made-up-lines.md), with a warning.

**Cost.** A keyed request of older lines pays for that search in any dataset with a retention, if earlier rules would drop some of its lines. After 8 edits of a drop rule, twelve senders of 12 MB cost 11 s of a gateway's CPU, where they cost 8 s, and the gateway logs the warning. That is two runs of each, on a crowded machine.

**What was tried.** With no limit of lines, those senders cost 15 to 21 s, and at most one was saved at the first try.

**Test.** `TestMadeUpLinesOutliveAFirstTryThatAShorterRetentionTakes` in `write/intake`.
