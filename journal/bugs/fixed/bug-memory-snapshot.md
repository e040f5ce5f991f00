# A node that is put back with its memory answers without saved lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** A process was restored from a checkpoint while the lines' other holder was paused. It stayed proven, and the answer was complete.

**Cause.** Only a restart began a proof.

**Fix.** A node watches for its machine's signs of a restore, and marks from peers and gateways expose it. See [rollbacks](../../cluster/rollbacks.md).

**Cost.** A clock that is set forward makes a replica prove itself again.

**Test.** `TestRevertedMemoryIsNoticed`, `TestAPeerNoticesRevertedMemory` in `internal/replication/replica`; `TestContinuity` in
`internal/server/node`. They set a replica's fields and feed it made-up clocks.
`TestANodePutBackWithItsMemoryGivesNoCompleteAnswer` in `tools/fault` uses a patched build.
The original case needs CRIU, and has not been run on the fix.
