# RELP messages are saved after their sender has given up on them, and so are stored twice

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** A sender with a low rate was held for longer than the 90 s that rsyslog waits before it sends the same messages on a new connection. The old connection saved its messages all the same.

**Cause.** The hold of 80 s covered only the write. The waits before it, for the rate and for memory, had no limit.

**Fix.** The 80 s count from when the messages began to wait. Past 70 s no write is begun, and the connection closes with them unsaved.

**Cost.** None.

**Test.** `TestRELPMessagesAreNotSavedOnceTheirSenderHasGivenUp` in `internal/write/intake`.
