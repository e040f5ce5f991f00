# After an overload, a gateway on a slow link cannot connect to control

State: fixed

**Found by** an independent tester of the fix for [retries at another gateway](bug-retry-at-another-gateway.md).

**How it showed.** After 300 refusals of large `_bulk` requests, a gateway was restarted behind a link of 20 Mbit/s. Control then sent it 2.4 MiB/s without end, and stayed out of its reach.

**Cause.** The controller queued all 16 MiB of kept notices ahead of the reply to the first heartbeat. The gateway waited 3 s for that, closed the connection, and began again.

**Fix.** The controller sends a gateway further kept notices, old or new, only while it owes answers for under 256 KiB.

**Cost.** A gateway that has just connected takes requests before it has heard of every refusal. A retry that it gets in that time can be stored twice.

**Test.** `TestKeptNoticesReachAGatewayOnlyAsFastAsItAnswers` in `internal/cluster/control`.
