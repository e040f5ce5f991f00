# A tail that is refused as busy exits 1, and not 4

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With the caller's streams all in use, `shardlight tail` mostly printed "no reply for 5s".

**Cause.** The client allowed 5 s between checkpoints, and the same for the reply to begin. A gateway lets a tail wait 5 s, or 10, before it refuses it.

**Fix.** The reply may take that much longer to begin. A frozen gateway is still left after the client's probe.

**Cost.** A tail waits 15 s, not 5, for its only gateway if that is frozen.

**Test.** `TestATailThatIsRefusedAfterItsWaitIsBusy` in `client`.
