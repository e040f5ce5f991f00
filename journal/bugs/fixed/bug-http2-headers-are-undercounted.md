# Clients with no credentials can fill a gateway with half-sent HTTP/2 headers

State: fixed

**Found by** a review of the limits.

**How it showed.** A gRPC port holds 96 MiB of half-sent headers, as HTTP/2 measures them, and closes nobody. They take 1 KB a connection to send.

**Cause.** `connlimit` counts bytes as they are sent, so with headers compressed, and not at all beside a request that was let in.

**Fix.** `net/http` shows no header until all are whole, so a connection that has never been let in is charged for the worst: 64 bytes for each that it sends after its TLS hello, up to the limit on headers.
Only one block of headers can be half-sent on a connection.

Looking for the same mistake found two more. Whole requests wait for ever if their replies are not read, so they are charged until their connection is idle. And 9 bytes made the HTTPS port
set aside a frame of 1 MiB, so its frames are now at most 16 KiB, as on the gRPC port.

**What was tried.** Charging a request while its handler ran, or until its context ended, missed the wait, which comes after both.

**What stays.** A client with a valid token is [counted as before](../open/bug-admitted-http2-headers-are-undercounted.md). Charging it so would close honest senders, whose bodies arrive just ahead of being let in.

**Cost.** If over about 500 new HTTP/2 connections are all between their first large request and its admission, the oldest is closed. Uploads over HTTP/2 come in smaller frames, which was not timed.

**Test.** `TestHalfSentHTTP2HeadersAreCountedAsDecoded` and `TestRequestsThatAStrangerKeepsWaitingAreCounted` in `internal/write/intake`.
