# Beside frozen gateways, a read passes its timeout by many seconds

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** With its gateways paused, `search --timeout 500ms` took 5.5 s with one URL, and 8.0 s with three. So did the Go client, unless its context had a deadline.

**Cause.** Each gateway's turn started the timeout again, and the last had 5 s more.

**What failed.** A first fix gave the read one deadline. Past it, no further gateway was tried, and one that failed a probe of a second was given up.
With healthy gateways 450 ms away over TLS, a probe takes three round trips, so five ordinary commands failed where they had answered. It was undone.

**Fix.** `client/watchdog.go` times silence. A new connection, a finished handshake, a byte of the reply and an answer to a probe are all signs of life, and the timeout counts from the connection.
After a quarter of the timeout with none, it probes all spare gateways together. The read moves to the first that answers, once its own gateway has been silent for as long again as that answer took.
If nobody answers, the read ends 1 s after its timeout. While it has spares it gets 2 s, since their probes start later and need new connections.

| option for the race | verdict |
| --- | --- |
| Send the read to a second gateway whenever the reply is late | Rejected: in an overload every reply is late, so the load doubles |
| Send it when a probe is late too, and keep both running | Rejected: it can pick another frozen gateway, and doubles the load when all gateways are short of processors |
| Race only the probes, and cancel the read before it moves | Chosen. It costs one more round trip, and the work of a gateway that had only paused. That gateway is tried again if the others fail |

**Measured** once each, on real processes over TLS, with a proxy on loopback that delays connections and bytes.

| gateways | timeout | before | after |
| --- | --- | --- | --- |
| one, frozen | 500 ms | fails in 5.5 s | fails in 1.5 s |
| three, frozen | 500 ms | fails in 8.0 s | fails in 2.5 s |
| the first of three frozen | 2 s | 1.3 s | 0.55 s |
| the first two frozen | 2 s | 2.5 s | 0.54 s |
| one, 450 ms away | 100 ms | 1.5 s | 1.4 s |
| three, 450 ms away | 100 ms | 4.0 s | 1.5 s |
| one frozen, and one 450 ms away | 100 ms | 2.7 s | 2.6 s |
| one, 700 ms away | 2 s | 2.2 s | 2.2 s |
| one, 700 ms away | 100 ms | 2.2 s | **fails** in 1.2 s |

**Cost.** The last row. Until its first byte arrives, a gateway behind a proxy looks the same whether it is distant or frozen, so any rule that keeps a timeout fails some healthy gateway.
This one does so when two round trips take longer than the timeout and a second. A gateway that answers probes and is late with the read is still waited for, for 5 s.

The cheap search before an export now fails after 3 s, not 7. A pause of 4.5 s then left the export with the default deadline, and it was cut short.
So that search is tried twice, and an export with no `--timeout` fails after 9 s beside its one frozen gateway, where it took 14 s.

**Test.** `TestAReadKeepsItsTimeoutBesideFrozenGateways`, `TestAReadPastItsTimeoutIsNotCutWhileItCanGoOn` and `watchdog_test.go` in `client`.
