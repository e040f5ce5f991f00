# `kill -9` of `ship` tears a line of a large named pipe that has a backlog

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A named pipe had a capacity of 1 MiB, and was over half full for as long as the killed run lived. The next run stored one line as two. 5369d50 has this too.

**Cause.** Such a pipe is marked by halving its capacity, which the kernel refuses while it holds more. Without a mark, it passed for a new pipe.

**Fix.** While the pipe has no mark, the spool keeps a witness: a copy of the pipe's next bytes, which reads never catch up with. A pipe that starts with the rest of them is the same.

**Cost.** While such a backlog lasts, each byte is written to the state directory once or twice more. The file is new, and earlier releases ignore it.

**Test.** `TestALargeNamedPipeThatIsTooFullToMarkIsKnownByItsBacklog` and `TestAnotherBacklogIsAnotherPipe` in `internal/write/ship`.
