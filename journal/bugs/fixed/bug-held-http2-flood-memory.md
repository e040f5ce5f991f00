# A flood of held HTTP/2 uploads takes a gateway past 1 GiB

State: fixed

**Found by** an independent tester of the fix for [HTTP/2 senders with a backlog](bug-http2-sender-deadlocks.md).

**How it showed.** The nodes were paused for 25 s, while 200 connections each kept 100 requests of 100 KiB under way. The gateway peaked at 1,251 MiB, and at 1,404 on a busier machine.

**Cause.** Only the bodies of waiting requests were counted, and each takes about 32 KiB more. A request that had no room to wait in also joined the queue for memory before it was refused.
So 11,000 were waiting for that queue's lock at once, each with two goroutines, and with its body in the connection's window.

**Fix.** A waiting request is charged those 32 KiB. One whose connection and token have both used up their room is refused before it joins any queue (`intake/unread.go`).
With requests of 10, 30, 60, 100 and 1,000 KiB, the gateway peaked at 882 to 942 MiB. [Many more connections](bug-http2-windows-add-up.md) took it further.

**Cost.** Fewer small requests wait: 32 on a connection, and about 4,000 more for a token. Further ones get 503 at once, so a sender that does not back off tries more often.

**Test.** `TestSmallHeldHTTP2RequestsAreBoundedToo` in `internal/write/intake`.
