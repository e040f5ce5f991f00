# `ship` exits 1 after ordinary rotation, and 0 when unread files vanish

State: fixed

**Found by** a tester, with the real logrotate and imitations of Docker and the kubelet: 17 set-ups of eight rotations, each with `ship` following, restarted, and run now and then.

**How it shows.** In 19 of the 51, a run exited 1 although no line was lost. No release had that. And a busy log or an unread generation that vanished left exit 0.

**Cause.** A run failed whenever a log's file was missing and another had its name. But an empty log leaves no text to know its archive by, and the state did not say that a deleted log had been held open to its end.
Nor did it say that a file had unread text.

**Fix.** A cursor is `pending` if its file had unread text, or was a log that had changed within 10 minutes. To lose such a file fails the run.
A deleted file that was read to its end is not reported. An empty archive with an empty log's time of modification is that log.

**What is left.** Two of the 19, both `copytruncate` with `rotate 0`, where [a loss would leave no trace](../undecidable/bug-ship-cannot-see-unread-lines.md).

**Tests.** `TestAFileThatVanishesFailsARunUnlessItWasFinished`, `TestADeletedLogThatWasHeldToItsEndIsNotLost` and `TestAnEmptyLogMayBeRotatedAndCompressed` in `internal/write/ship`.
