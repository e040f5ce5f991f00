# An HTTP/2 sender with a backlog stops for 8 s at a time, and so do searches on its connection

State: fixed

**Found by** an independent tester of the core.

**How it showed.** One client had 32 requests of 4 MB under way over TLS, on an idle cluster. It saved 3 to 6 a second, against 56 to 80 over HTTP/1.1. Of 60 searches on that connection with `timeout=2s`, 35 took over 3 s.

**Cause.** A request that waits for memory or for its token's rate is not read. Its unread bytes took the connection's whole window of 1 MiB, so the admitted requests could not get their bodies, and freed no memory.

**Fix.** A connection's window is 2 MiB, of which waiting requests may take half. Any further ones are read ahead while they wait, into [bounded memory](../../../docs/limits.md#a-crowded-port),
or else get 503 at once (`intake/unread.go`).

**What failed.** Both gave a connection a window that covers all its 100 streams, and were tried with 200 connections of 100 held requests each. Before, a gateway stayed under 1 GB there.

| attempt | outcome |
| --- | --- |
| Streams of 64 KiB | An independent tester found that 8 MB took 10 s over a round trip of 80 ms, and not 1 s, and that the gateway grew to 2.4 GB |
| Streams of 1 MiB, and a handler that refuses a request once the waiting ones have too much | On a busy machine the bodies arrive before the handlers run, and the gateway grew to 4.2 GB |

**Cost.** A connection can hold 2 MiB unread, and not 1 MiB, and a gateway 192 MiB more. A sender with over 144 MiB in requests that wait has the further ones refused, and not held.

**Test.** `TestRequestsThatAreHeldBackDoNotBlockOthersOnTheirConnection` and `TestAnHTTP2UploadMayRunAMegabyteAhead` in `internal/server/gateway`, and `internal/write/intake/unread_test.go`.
