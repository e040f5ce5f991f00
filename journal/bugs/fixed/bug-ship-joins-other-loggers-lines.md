# `ship` joins php-fpm's access lines, and log4j's default layout, to the event before them

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** After php-fpm's `NOTICE: ready to handle connections`, its access lines became part of that event, with its time and level.
So did `0    [main] ERROR a.B - two` after a line of another layout.

**Cause.** Neither starts with a time or a level, so both continued an event that does.

**Fix.** Both layouts start an event. The rule only divides: a file that is all in one of them is read as before. Old and new were compared on 120 sample files
with 10,718 events, and differ only on the two that showed the bug.

**What failed.** The first fix started an event at a log4j line, and let nothing continue it, so an error lost its exception. An independent tester found that.
The second let any plain line continue it, and another tester showed that it swallowed log4j lines whose thread has a bracket in its name. Now only a stack trace does.

**Cost.** None known.

**Test.** `TestAnotherLoggersLineStartsAnEvent` in `internal/write/ship/parse`.
