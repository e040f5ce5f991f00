# A syslog file's host and a message's first word can look alike

State: open

**Found by** independent testers of the clients and of the parser.

**How it shows.** `2027-01-05T10:00:00.123456+00:00 Unhandled rejection: timeout` is stored with `host=Unhandled`. And `2027-01-05T10:00:00Z gateway nginx: up` is not stored with `host=gateway`, which a6ec326 gave it.

**Cause.** Both are a time, a plain word, and a word with a colon. [The time's spelling decides](bug-first-word-is-the-host.md), and programs and syslog daemons share some spellings.

**What failed.** Taking every capitalised word for prose [lost real hosts](bug-capitalised-host-is-lost.md). No rule for one line can be right, since `Mail delivery: failed` is either.

**Left to try.** `ship` could trust the hosts that a file's other lines have shown. That was not built, and would not help the protocols.

**Test.** `TestTwoPlainWordsAfterATimeAreReadAsTheyWereMeant` in `internal/write/intake/normal`.
