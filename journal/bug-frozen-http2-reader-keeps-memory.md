# An HTTP/2 reader that stops reading is never cut off

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Over TLS, 40 suspended `curl` processes still held 143 MiB of search memory 30 s after their deadlines, and after their token was revoked. That caller's other searches were busy. With HTTP/1.1 the memory was freed.

**Cause.** In HTTP/2 a write deadline only queues a reset of the stream. While the socket is full that cannot be written, and the handler stays blocked.

**Fix.** If a stream is still open 1 s after its write deadline, its connection is closed. The server's own `WriteByteTimeout` was not used, since it would also cut off a reader that pauses within a long timeout.

**Cost.** The other requests on such a connection end too. They were stuck behind the same socket.

**Test.** `TestAWriteDeadlineEndsAnHTTP2ReplyThatNobodyReads` in `internal/cluster/member`.
