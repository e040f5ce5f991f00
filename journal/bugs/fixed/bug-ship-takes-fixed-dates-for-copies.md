# `ship` skips a crash loop's generations if they hold only fixed dates

State: fixed

**Found by** the author of [the rule on dated text](../../ingest/ship-dated-text.md), which caused it. No release had it.

**How it shows.** A program prints its time of build with a fraction, or two fixed dates, and dies. Every generation of its log is the same, and all but one are skipped without a word.

**Cause.** Any text with a fraction or two times counted as written once.

**Fix.** A time counts only if it is from after the text began: the end of the generation before, or the file's birth. Eight or more older times, as in a fetched log, count only where copying explains the file.
Anything else is sent, with a notice. [The manual](../../../docs/ship.md#when-lines-repeat-or-are-lost) gives the one replay that still passes for a copy.

**Tests.** `TestGenerationsWithTheSameFixedDatesAreAllSent`, `TestABuildThatIsYoungerThanTheLogDatesNothing`, `TestABackdatedLogThatHasOutgrownItsCopy` and `TestACopyOfAFetchedLogIsSkipped` in `internal/write/ship`.
