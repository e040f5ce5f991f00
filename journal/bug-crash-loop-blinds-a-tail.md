# After a crash loop of a whole shard, a busy tail goes on leaving out late lines

State: open

**Found by** an independent tester of [the fix for restarts](bug-restart-makes-tail-drop-late-lines.md).

**How it showed.** All three nodes were killed and started every 1.5 s, 26 times or more, during a backfill of 400 requests a second. After 30 s of health, tails still left out 1,360 to 1,997 of the last 2,000 lines, in 2 of 4 runs. They announced gaps, and repeated nothing.

**Cause.** From reading, and not confirmed: runs that short settle nothing, so the cursor forgets batches under more than 9 logs. It then keeps only the times of the oldest, and doubts those for good.

**Left to try.** Keep milestones from runs of under 2 s, so that the spans settle. No fix was tried. A new tail is the way out.

**Test.** `TestACursorPlacesWhatItForgotInEveryRunOfACrashLoop` in `internal/read/explore` shows the supposed cause, and not the scene.
