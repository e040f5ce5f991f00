# Lines that a second piped `ship` left in its outbox are never sent

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** Two ships were stopped in an outage. Later runs exited 0, with 100 of 200 lines stored.

**Cause.** Each run opened only the first free directory of the shared state.

**Fix.** Each run also sends the outbox of every other directory that is free, and exits 0 only when they are empty.

**Cost.** A run holds such a directory until its outbox is sent. A ship that needs it waits 10 seconds, and then exits 1.

**Test.** `TestEveryFreeOutboxIsSentByTheNextRun` in `internal/write/ship`.
