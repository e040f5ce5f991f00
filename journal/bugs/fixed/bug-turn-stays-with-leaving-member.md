# A replica stops catching up, and refuses writes, during a shrink or a swap

State: fixed

**Found by** a reader of the code.
**How it showed.** In a test that sets up the state by hand. The replica fetched nothing from its fellow, and stayed busy, until the next epoch.
**Cause.** One peer's pulls at a time may copy. A replica that was proven halfway through a long pull from the leaving member never pulled from it again,
so that peer kept the turn, and its lag.
**Fix.** A peer that is no longer pulled from gives up both.
**Cost.** None.
**Test.** `TestTheTurnToCopyDoesNotStayWithALeavingMember` in `internal/replication/replica/rebuild_test.go`.
