# Over TLS, an export waits an hour on a frozen gateway

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** A gateway was paused during `shardlight search` for every match. Over plain HTTP the command gave up after 20
s, and over TLS it went on waiting.

**Cause.** The probe of the gateway needs a new connection. Its handshake gave up after 10 s, before the probe's own 15 s, and any
error but the probe's deadline counted as a sign of life. So did a machine that could not be reached.

**Fix.** A timeout or an unreachable host is no reply, and the probe tries again until its time is over. A count or a list of
fields that breaks off is now `ErrNoSummary` too.

**Cost.** None.

**Test.** `TestAnExportOverTLSEndsWhenItsGatewayFallsSilent` and `TestAnObjectThatBreaksOffHasNoSummary` in
`client/silence_test.go`.
