# Hundreds of HTTP/2 connections with held uploads take a gateway past 1 GiB

State: fixed

**Found by** the author of the fix for [floods of held uploads](bug-held-http2-flood-memory.md).

**How it showed.** The nodes were paused, while many HTTP/2 connections kept requests of 1,000 KiB under way. The gateway grew by over a MiB for each connection, and by 3 MiB on the gRPC port. HTTP/1.1 leaves such bodies in the sockets.

**Cause.** `net/http` takes in up to a connection's window before any request is read. That was bounded for each connection, and not for all together.

**Fix.** A window cannot be taken back, so the windows narrow as a port fills (`connlimit/windows.go`). The narrowest, 128 KiB, is about what a connection costs anyway.
A client that also offers HTTP/1.1 gets that in place of a narrow window (`connlimit/http2.go`). Requests that wait in the windows of all connections share 128 MiB, and further ones are read ahead or refused (`intake/unread.go`).

| clients that speak only HTTP/2, for 20 s; one run each | peak before, MiB | after |
| --- | --- | --- |
| 1,500, with one request each | 2,132 | 920 |
| 4,000, with one request each | not run | 1,175 |
| 1,000 over gRPC, with ten calls each | 3,059 | 996 |

**Cost.** Past about 600 HTTP/2 connections on a port, an upload moves 64 KiB a round trip, which slows distant senders. A connection keeps its window until it closes, and idle ones count.
In a flood, more requests are refused at once and not held, so those senders tried three times as often.

**What failed.** A bound on waiting requests alone left a peak of 1,442 MiB, since a body arrives whether or not it is refused. [Small windows for all](bug-http2-sender-deadlocks.md) made every distant sender ten times slower.
Widening a stream's window on admission would cost least, but `net/http` has no way to do so.

**Tests.** `TestTheWindowsOfManyGRPCConnectionsAreBounded` and `TestHeldHTTP2RequestsOfManyConnectionsAreBounded` in `internal/write/intake`, and `http2_limit_test.go` in `internal/cluster/member`.

## The windows

| HTTP/2 connections | a request's window | a connection's window |
| --- | --- | --- |
| the first 128 | 1 MiB | 2 MiB |
| on the gRPC port, the first 32 | 256 KiB | 3.75 MiB |
| the next 512 | 256 KiB | 512 KiB |
| any more | 64 KiB | 128 KiB |
