# An HTTP/2 reader that stops reading is never cut off

State: fixed

**Found by** an independent tester of the core.

**How it showed.** Over TLS, 40 suspended `curl` processes still held 143 MiB of search memory 30 s after their deadlines, and after their token was revoked. That caller's other searches were busy. With HTTP/1.1 the memory was freed.

**Cause.** In HTTP/2 a write deadline only queues a reset of the stream. While the socket is full that cannot be written, and the handler stays blocked.

**Fix.** If a stream is still open after its write deadline, and the peer takes no byte for 10 s, its connection is closed. The server's own `WriteByteTimeout` was not used, since it would also cut off a reader that pauses within a long timeout.

**What failed.** The first fix closed the connection 1 s after the deadline. An independent tester showed that on a link of 3 to 6 Mbit/s one late search then ended an export beside it, in 9 of 14 runs:
the kernel wakes a blocked writer only once a third of its buffer has gone. Only that tester's script shows this.

**Cost.** A frozen reader keeps its memory for 10 to 20 s past its deadline. The other requests on such a connection end too. They were stuck behind the same socket.

**Test.** `TestAWriteDeadlineEndsAnHTTP2ReplyThatNobodyReads` in `internal/cluster/member`.
