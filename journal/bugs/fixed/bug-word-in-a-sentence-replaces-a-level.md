# A word in a sentence replaced syslog's level

State: fixed

**Found by** an independent test of [the order of precedence](../../ingest/precedence.md), which sent 115 lines by 22 routes to this release and the previous one.

**How it showed.** At syslog's or journald's `info`, sshd's `Invalid user DEBUG from …` became `debug`, so a rule that drops `level:debug` lost it. Nagios's `SERVICE ALERT: web;HTTP;OK` and Postfix's `from=<alert>` became `fatal`. The previous release stored all three as `info`.

**Cause.** The reader of plain text takes a level in capitals anywhere in the first three words. That is a fair guess for a line with no level, but it had become strong enough to replace one.

**Fix.** In a line with no time, a level that follows the first words of a sentence replaces no default. A mailbox after `=<` is no level on any route.
Requiring the level to come first was rejected, since Python's `root ERROR declined` is common under journald. So one word in lower or mixed case counts as a logger's name. `Worker ERROR declined` cannot be told from `Using DEBUG logging`, and keeps the default.

**Test.** `TestAWordInASentenceReplacesNoLevel` in `internal/write/intake/normal`.
