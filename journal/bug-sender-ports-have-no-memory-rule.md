# Clients with no credentials can fill a gateway through its gRPC, syslog and RELP ports

State: open

**Found by** a review of the limits.

**How it showed.** Each of these ports holds 95 MiB of half-sent TLS handshakes, where the HTTP port closes the oldest at 64 MiB. Only the 16,384
connections and 10 s for a handshake bound it. On HTTP/2, headers are counted as compressed, and not at all beside a request that was let in.

**Cause.** These ports use `connlimit.Bound`, which counts connections and not bytes.

**What a fix needs.** Each protocol must say when its peer is admitted, as HTTP/1 does, and HTTP/2 must count decoded headers. It has not been tried.

**Test.** `TestHalfSentHandshakesOnASendersPortShareABoundedMemory` in `internal/server/gateway`. It leaves out HTTP/2.
