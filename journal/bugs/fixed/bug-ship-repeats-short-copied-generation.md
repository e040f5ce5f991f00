# `ship` repeats a short generation when its directory is replaced by a copy

State: fixed

**Found by** an independent tester of `ship`, in an unreleased fix for [banners](bug-ship-skips-banners-in-renamed-directory.md).

**How it showed.** `ship` sent 5 timed lines. Before it looked again, the log was rotated by `copytruncate`, and its directory was replaced by a `cp -r`. The 5 were stored again, with a notice.

**Cause.** The new directory's generation took the cursor. The old one counted as its source only with 8 timed lines, or one since the log was first asked for. Fewer and older ones may be a banner's.

**Fix.** A line's time since the birth of the old directory's log counts too.

**Limits.** Without such a time, fewer than 8 lines are still sent again, with a notice, as [other doubtful copies](../undecidable/bug-ship-cannot-tell-some-copies.md) are.

**Test.** `TestAFewTimedLinesFromBeforeTheFirstRunAreNotRepeatedByACopiedDirectory` in `internal/write/ship`.
