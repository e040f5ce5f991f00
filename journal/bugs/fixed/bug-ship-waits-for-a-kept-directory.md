# Without `--state`, a piped `ship` can wait for as long as another runs

State: fixed

**Found by** an independent tester of [the fix for killed runs](bug-killed-ship-loses-long-packed-pipe.md), which brought it in.

**How it showed.** A run with two named pipes was killed, and replaced by one run for each. The second waited for the first to leave their directory, and read nothing.

**Cause.** A run waits for the directory that has its spool, since another may be sending its leftovers. It could not tell that from a run that had taken the directory for good.

**Fix.** A run that reads pipes there marks its lock file. Another waits 10 s for such a run, and then takes a directory of its own.

**Cost.** The second pipe's unfinished line is then stored as two, with a notice, as it was before pipes were resumed.

**Test.** `TestARunDoesNotWaitForEverForOneThatReadsAnotherPipe` in `internal/write/ship`.
