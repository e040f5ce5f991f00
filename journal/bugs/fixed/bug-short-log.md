# A log that is cut short gives a complete answer with half the lines

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** One replica's log was halved, and another's disk emptied. The answer was complete with 10,200 lines of 21,000.

**Cause.** Any missing end of a log was taken for a torn write.

**Fix.** The log records its own synced length, and a shorter one is damage. See [rollbacks](../../cluster/rollbacks.md).

**Cost.** A new version of the log's format, and one more dirty page for each sync.

**Test.** `TestAHalvedLogIsDamage` in `internal/server/node`; `TestLosingSyncedBytesIsCorruption` in `internal/storage/store/wal`.
