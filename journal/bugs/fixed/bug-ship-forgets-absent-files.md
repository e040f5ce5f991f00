# `ship` sends logs again if their folder is absent when it starts

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A folder of 400 shipped logs was away for 1.5 seconds, and 144 were sent again.

**Cause.** Only 256 cursors of missing files were kept.

**Fix.** A missing file's cursor stays for 30 days, however many there are.

**Cost.** A larger state.

**Test.** `TestADirectoryThatComesBackIsNotSentAgain`, `TestCommandRemembersFilesThatAreAway` in `internal/write/ship`.
