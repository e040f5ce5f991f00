# Beside frozen gateways, a read passes its timeout by many seconds

State: open

**Found by** an independent tester of the clients.

**How it shows.** With its gateways paused, `search --timeout 500ms` takes 5.6 s with one URL, and 8.1 s with three. So does the Go client, unless its context has a deadline.

**Cause.** Each gateway's turn starts the timeout again, and the last has 5 s more.

**What failed.** A fix gave the read one deadline. Past it, no further gateway was tried, and one that failed a probe of a second was given up. Those runs then took 1.6 and 2.3 s.
An independent tester put healthy gateways 450 ms away, over TLS. A probe takes three round trips, so five ordinary commands failed with no output, where they had answered. That is worse than a late error, and the fix was undone.

**Left to try.** Count a finished TLS handshake as a sign of life. By reasoning, that only moves the limit to a round trip of 500 ms.
Until its first byte arrives, a gateway behind a proxy looks the same whether it is distant or frozen. So any rule that ends a read within a second of its timeout also fails some healthy gateway that answers today.

**Test.** `TestAReadKeepsItsTimeoutBesideFrozenGateways` in `client`. `TestAReadPastItsTimeoutIsNotCutWhileItCanGoOn` holds what a fix must not change.
