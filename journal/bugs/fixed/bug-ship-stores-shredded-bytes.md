# `ship` stores the random bytes of logrotate's `shred` as lines

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A few rotations of 20 MB gave thousands of lines that the log never had.

**Cause.** A generation that is overwritten in place looked like a new one.

**Fix.** A generation whose first bytes are random, or one of shred's patterns, waits until it has rested for a minute. Logrotate has deleted it by then. Nothing is skipped: a file that stays is read as before.

**Cost.** A real generation that starts with 512 such bytes is sent a minute later, or by the next run. A file that is shredded and deleted between two looks still gives the notice that no copy was found.

**Tests.** `TestAGenerationIsNotSentWhileItIsShredded` and `TestAGenerationThatStartsWithNoiseIsSentOnceItHasRested` in `internal/write/ship`.
