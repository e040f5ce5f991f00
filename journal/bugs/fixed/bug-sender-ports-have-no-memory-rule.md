# Half-sent handshakes can fill a gateway through its gRPC, syslog and RELP ports

State: fixed

**Found by** a review of the limits.

**How it showed.** Each of these ports held 95 MiB of half-sent TLS handshakes, where the HTTP port closes the oldest at 64 MiB.

**Cause.** These ports used `connlimit.Bound`, which counted connections and not bytes.

**Fix.** Every port counts the bytes of peers that are not admitted. A syslog or RELP connection is admitted with its certificate, and a gRPC call
with its token. [HTTP/2's headers are still undercounted](bug-http2-headers-are-undercounted.md).

**Cost.** None.

**Test.** `TestHalfSentHandshakesOnASendersPortShareABoundedMemory` and `TestAnAdmittedSenderIsNotChargedForWhatItSends` in `internal/write/intake`.
