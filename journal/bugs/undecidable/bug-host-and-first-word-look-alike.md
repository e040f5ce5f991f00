# A syslog file's host and a message's first word can look alike

State: undecidable

**Found by** independent testers of the clients and of the parser.

**How it showed.** `2027-01-05T10:00:00.123456+00:00 Unhandled rejection: timeout` was stored with `host=Unhandled`, among 40 lines that had no host. And `2027-01-05T10:00:00Z gateway nginx: up` never got `host=gateway`.

**Cause.** Both are a time, a plain word, and a word with a colon. [The time's spelling decided](../fixed/bug-first-word-is-the-host.md), and programs and syslog daemons share some spellings.

**What failed.** Taking every capitalised word for prose [lost real hosts](../fixed/bug-capitalised-host-is-lost.md).

**What is fixed.** [The other lines of that layout decide](../../ingest/doubtful-readings.md).

**The two histories.** The only line of its layout in a request is `2027-01-05T10:00:00+00:00 Mail delivery: failed`.

1. The program `delivery`, on the host `Mail`, logged "failed".
2. A program logged "Mail delivery: failed".

The same holds if every line is of that kind, with no process ID.

**Safe behaviour.** The line's text is stored as it came, so a search for its words finds it. The guess is counted in `shardlight_intake_guesses_total`.
The time's spelling decides, as before.

**Tests.** `TestNeighboursShowAHostAndALevel` in `internal/write/intake/normal`. `TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted` in `internal/write/intake` shows what remains.
