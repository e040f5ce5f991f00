# `ship` refuses the rest of a compressed pipe whose writer has stayed

State: fixed

**Found by** an audit of tests that had been eased. `TestAPipeIsStoredOnceThroughKills` had lost its gzip case with [the fix for garbled lines](../undecidable/bug-ship-garbles-text-after-unfinished-stream.md).

**How it showed.** `ship` was killed inside a gzip stream, and a supervisor gave the pipe to the next. That exited 1, and the rest of 20,000 lines was never stored.

**Cause.** The bytes cannot show whether the writer is the same, so no run went on. But the kernel can.

**Fix.** A compressed stream's spool records the processes that can write to its pipe. The next run goes on if all still can, and if the next bytes are neither text nor the start of a packed format. Otherwise it does as before.

**What failed.** At first any stream in the spool went on. An independent tester showed that a later one may come from a process that was never recorded: when that died with `ship`, the next writer's bytes unpacked to lines that nobody wrote. So only a spool's first stream goes on.

**Rejected.** To hold the rest back until gzip's checksum confirms it. A stream that never ends would send nothing, while its writer went on unaware.

**Cost.** A compressed pipe's first read waits for one listing of `/proc`. A stream from a socket, past the spool's bound, in several members or frames, or whose writer has finished or is hidden, is still refused.

**Tests.** `TestAPipeIsStoredOnceThroughKills` in `cmd/shardlight` has its gzip case again, with the same lines and kills. `TestACompressedPipeGoesOnOnlyWithTheSameWriter` and `TestACompressedPipeDoesNotGoOnInALaterStream` in `internal/write/ship`.
