# Beside frozen gateways, a read passes its timeout by many seconds

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With its gateways paused, `search --timeout 500ms` took 5.6 s with one URL, and 8.1 s with three. So did the Go client.

**Cause.** Each gateway's turn started the timeout again, and the last had 5 s more.

**Fix.** A read that is given a timeout has one deadline. The next gateway gets what is left, and none is tried from 1.25 s after it.
Past it, a gateway that sends nothing during a failed probe of a second is given up. Those runs now take 1.6 and 2.3 s, with TLS or without.

**What was not done.** An exact limit would fail every search of under 1.25 s whose first gateway is frozen, and cut answers that a slow link or reader is still taking.
A Go program has one in its context. A read with no timeout of its own waits as before.

**Cost.** With the first two of three gateways frozen, a search of 500 ms fails after 2.3 s, where it answered after 2.6 s. One of 2 s gets past two, but not three.

**Test.** `TestAReadKeepsItsTimeoutBesideFrozenGateways` and `TestTheNextGatewayGetsWhatIsLeftOfTheTimeout` in `client`.
`TestAReadPastItsTimeoutIsNotCutWhileItCanGoOn` holds what must not change.
