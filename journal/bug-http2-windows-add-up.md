# Hundreds of HTTP/2 connections with held uploads take a gateway past 1 GiB

State: open

**Found by** the author of the fix for [floods of held uploads](bug-held-http2-flood-memory.md).

**How it shows.** The nodes are paused for 20 s, while 1,500 HTTP/2 connections each keep one request of 1,000 KiB under way. The gateway peaks at 2,153 MiB. HTTP/1.1 leaves such bodies in the sockets.

**Cause.** `net/http` takes in up to a stream's window of 1 MiB before a request is read. That is bounded for each connection, and not for all together.

**What failed.** A bound of 192 MiB on what waits in all windows, past which a request was read ahead or refused at once. The peak was still 1,442 MiB, since a body arrives whether or not it is refused.
The senders also uploaded 14 times as often, and 3,912 requests failed with no reply. It was not kept. [Smaller windows](bug-http2-sender-deadlocks.md) make distant senders ten times slower.

**Fixed for clients that also offer HTTP/1.1,** as nearly all do. Once a port has 128 HTTP/2 connections, its handshake chooses HTTP/1.1 for further clients (`connlimit/http2.go`). That costs a distant sender no speed, as a small window would.
With the same 1,500 senders, the gateway peaked at 537 MiB, against 1,986 without the limit, in one run each.

**Cost.** Those clients need a connection for each request under way. Idle connections count towards the 128.

**What is left.** A client that offers only HTTP/2 still gets it, as does every client of the gRPC port. Ceasing to read such a connection was only reasoned about: it would also stop the searches and pings there, and a body can arrive before its handler has run.
A server could start each stream with a small window, and widen it on admission, but `net/http` has no way to do so.

**Tests.** `TestClientsBeyondTheLimitOfHTTP2AreServedOverHTTP1` in `internal/cluster/member` has what is fixed, and `TestHeldHTTP2RequestsOfManyConnectionsAreBounded` in `internal/write/intake` what is left. That opens no socket and measures no memory: it counts a full window for each request that is held.
