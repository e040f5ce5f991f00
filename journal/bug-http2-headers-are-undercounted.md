# Clients with no credentials can fill a gateway with half-sent HTTP/2 headers

State: open

**Found by** a review of the limits.

**How it showed.** A gRPC port holds 96 MiB of half-sent headers, as HTTP/2 measures them, and closes nobody. They take 1 KB a connection to send.

**Cause.** `connlimit` counts bytes as they are sent, so with headers compressed, and not at all beside a request that was let in.

**What a fix needs.** Decoded headers must be counted, which `net/http` does not show until they are whole. It has not been tried.

**Test.** `TestHalfSentHTTP2HeadersAreCountedAsDecoded` in `internal/write/intake`.
