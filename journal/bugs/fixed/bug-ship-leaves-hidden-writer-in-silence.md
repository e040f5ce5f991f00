# `ship` stops in silence while another user's program writes to a deleted log

State: fixed

**Found by** an independent tester of `ship`, which ran it as another user.

**How it showed.** `ship --follow` was stopped 14 s after it had read new lines from a deleted log. It exited 0 and said nothing, and the later lines were lost.

**Cause.** A run failed only if the system showed it a writer.

**Fix.** Where writers are hidden, a write since the deletion shows one, unless the next log has been written since. The run then reports the loss, and exits 1.

**Cost.** It does so too if the program has closed the file, and has written nothing since. And a write just before the deletion, within one tick of the file clock, leaves the same times as a write after it, so a program that writes, closes and deletes its log at once makes a later stop exit 1, with nothing lost.

**Test.** `TestARunFailsIfAHiddenWriterHasWrittenToItsDeletedLog` in `internal/write/ship`.
