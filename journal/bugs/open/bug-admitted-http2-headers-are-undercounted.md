# A client with a token can pass a port's memory with half-sent HTTP/2 headers

State: open

**Found by** a review of [the fix for strangers](../fixed/bug-http2-headers-are-undercounted.md).

**How it shows.** Connections that have each been let in once hold headers that may decode to 128 MiB, and none is closed. Only the port's limit on connections bounds that, at 128 KiB of headers each.

**Cause.** `connlimit` sees bytes beneath TLS, and `net/http` shows no header until all are whole. So such a connection is charged what it sent, and nothing while it has a request running.

**What failed.** Charging it as a stranger passes the test below, but closes honest senders, whose bodies arrive just ahead of being let in. In a model where each had sent 16 KiB, it closed 519 of 1,000 connections and 3,519 of 4,000, against none today. One open request still avoided the charge.

**Left to try.** Follow the frames above TLS, and charge only while a block of headers is open. `net/http` negotiates HTTP/2 only on a `*tls.Conn`, so both ports would have to do their own handshakes, and serve it as if unencrypted. It was not built.

**Test.** `TestAnAdmittedClientsHalfSentHeadersAreCountedAsDecoded` in `internal/base/connlimit`.
