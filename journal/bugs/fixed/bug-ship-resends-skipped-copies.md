# `ship` sends copies that it had rightly skipped

State: fixed

**Found by** an independent tester of two rules for [refilled logs](../undecidable/bug-ship-loses-refilled-crash-loop.md), which brought it in.

**How it showed.** With lines that have no times, `cp app.log app.log.old` was sent whole at the log's first `copytruncate`. A copy of an older dated copy made `ship` send every copy of a log that was never truncated: 220 extra lines for 81.

**Cause.** One rule dropped the record of every small copy once its log was truncated, with no evidence about that copy. The other took a short copy of a copy for a sign of truncation.

**Fix.** Both rules are undone.

**Cost.** The crash loops that they had saved lose lines again: about 5 in 200 runs of those.

**Tests.** `TestASkippedCopyIsNotSentAtItsLogsFirstTruncation` and `TestACopyOfAnOlderCopyShowsNoTruncation` in `internal/write/ship`.
