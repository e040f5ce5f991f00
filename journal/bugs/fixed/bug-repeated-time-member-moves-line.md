# A logged `time` displaced the logger's own

State: fixed

**Found by** an independent test of the ingest protocols.

**How it showed.** pino writes `time` twice for `logger.error({time: eta})`. The line was stored at the second, 50 days ahead.

**Cause.** A count of milliseconds might be a duration, so any date under the same name won.

**Fix.** Of two members of one name, the second does not win if the first is much nearer to the sending.

**Test.** `TestAMentionedDateMovesNoLine`.
