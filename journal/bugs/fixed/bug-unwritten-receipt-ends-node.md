# A node that could not write its receipt panicked

State: fixed

**Found by** a review of the node's failures.

**How it showed.** In a test, a write to the file in `--run-dir` failed after an earlier one had worked.

**Cause.** The earlier receipt must not outlast a later sync, and the only way to ensure that was to stop.

**Fix.** The node empties the file, which needs no room, and goes on. It stops only if that fails too.

**Cost.** A shard that has left no receipt since then waits for every peer at its next start.

**Test.** `TestAReceiptThatCannotBeReplacedIsForgotten` in `server/node`.
