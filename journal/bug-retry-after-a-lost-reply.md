# A request with no key is stored twice if its reply is lost

State: cannot be fixed

**Found by** an independent tester of release 0.1.0, as part of [retries at another gateway](bug-retry-at-another-gateway.md).

**How it shows.** A request with no key and no `_id`s is saved. The connection breaks, the sender gives up waiting, or the gateway dies, before the reply arrives. The sender repeats the request, and each line is stored twice.

**Why no fix is possible.** Take two histories. In one, the reply to a request is lost, and the sender repeats it. In the other, the reply arrives, and the program logs the same lines
again, as a thousand equal access-log lines are. Let the connection break at the same moment in both, just before or just after the reply's last packet reaches the sender. The cluster then receives the same bytes at the same times.
It must store one copy in the first and two in the second, so it repeats lines in one or loses them in the other. It repeats them.

An `Idempotency-Key` tells the two apart. So do `_id`s, if the retry has the same bytes. A retry with `_id`s that is batched differently is [another matter](bug-refusal-is-out-of-reach.md).

**Test.** `TestAnUnkeyedRetryAfterALostReplyIsStoredOnce` in `internal/write/intake`.
