# An HTTP/2 sender with a backlog stops for 8 s at a time, and so do searches on its connection

State: fixed

**Found by** an independent tester of the core.

**How it showed.** One client had 32 requests of 4 MB under way over TLS, on an idle cluster. It saved 3 to 6 a second, against 56 to 80 over HTTP/1.1. Of 60 searches on that connection with `timeout=2s`, 35 took over 3 s.

**Cause.** A request that waits for memory or for its token's rate is not read. Its unread bytes took the connection's whole window of 1 MiB, so the admitted requests could not get their bodies, and freed no memory.

**Fix.** As on the gRPC port, a connection's window covers all its streams' windows: 100 streams of 64 KiB. The same client then saved 65 a second, and no search was late.

**Cost.** One upload over HTTP/2 moves at most 64 KiB in a round trip, and not 1 MiB. On loopback, in one run each on a busy machine, a lone sender of 4 MB requests fell from 35 a second to 19, and four from 71 to 45.
`ship` and the Go client use HTTP/1.1. A connection carries 100 requests at once, and not 250, and can hold 6.3 MiB of unread bodies, and not 1 MiB.

**Test.** `TestRequestsThatAreHeldBackDoNotBlockOthersOnTheirConnection` in `internal/server/gateway`.
