# On a full disk, `ship` fails at every start and never sends its outbox

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** An outage let the outbox fill the state's disk. With the cluster back, every run exited 1 with "write state.new: no space left on device", and sent nothing.
[Measuring the free room better](bug-ship-spool-jams-full-disk.md) kept a spool from taking the last block, but not another program, a request or a quota.

**Cause.** A run saved its state before any sender started. Only a failure to read a spool made it send first.

**Fix.** If locking, reading spools or saving the state meets a full disk or quota, the run sends its outbox and starts again. Without `--state` it sends every free outbox of the cluster.
Sending writes nothing. It gives up only when there is nothing left to send.

**Cost.** During an outage, such a run waits for the cluster where it used to exit.

**Test.** `TestARunThatCannotSaveItsStateSendsTheOutboxFirst` and `TestAFullDiskThatSendingDoesNotClearFailsTheRun` in `internal/write/ship`.
