# After the clocks go back, `ship` stores new lines an hour early

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A followed log has local times with no zone. If it was rotated in the second pass of the repeated hour, or was quiet while the clocks went back, the rest of that hour was stored an hour early, with no notice.

**Cause.** Only the line before, in the same file, could show the second pass.

**Fix.** `ship` knows a moment at which a log's unread text did not exist: the file's birth, or its last look. A time takes the second pass if only that lies between this moment and the file's last change.

**Limits.** Text that `ship` did not see arrive, as in a pipe, a rotated file, or an older file while it was stopped, is still settled by its order alone.

**Test.** `TestALineThatIsWrittenAfterTheClocksWentBackIsInTheSecondPass` in `internal/write/ship`.
