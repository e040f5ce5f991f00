# `ship < FILE` advises a command that repeats its lines

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** After Ctrl-C it said to run the same command, which stored everything again.

**Cause.** One message served every stop, though standard input has no cursor.

**Fix.** It says how many bytes it took and how to skip them. A redirected file also stops at once, since it has no writer with last words.

**Cost.** None.

**Test.** `TestAStoppedRunFailsWhileLinesWaitAndItsAdviceFitsItsInput` in `internal/write/ship`.

**What failed.** A cursor for a redirected file was rejected. Such runs work side by side and may start at any offset, and scripts that send one file twice would silently lose the second.

**Found in the fix.** The first advice was wrong for a compressed file, whose bytes it did not count, and `--follow` gave none.
