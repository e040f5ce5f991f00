# A request with no key is stored twice if its retry goes to another gateway

State: open

**Found by** an independent tester of release 0.1.0.

**How it showed.** 100 lines were refused after they had been stored, and were sent again through a second gateway. A complete search gave 200.
A `_bulk` request with `_id`s does the same, if its retry there is [batched differently](bug-bulk-retry-rebatched.md).

**Cause.** Nothing in a request with no key tells a retry from a new, equal one, whose lines must be kept too. Only the gateway that [refused it](refusals.md) expects a retry.

**After a lost reply, no fix is possible.** Take two histories. In one, the reply to a request is lost, and the sender repeats it. In the other, the reply arrives, and the program logs the same lines
again, as a thousand equal access-log lines are. The cluster receives the same bytes in both. It must store one copy in the first and two in the second, so it repeats lines in one or loses them in the other.

**After a refusal, a fix is possible, and has not been built.** A refusal may be redeemed only once, or two acknowledged requests would share one copy. So something must arbitrate.

| design | what is in its way |
| --- | --- |
| Give the refusal to the sender, as a cookie | A sender's equal requests would each carry it, and lose lines. Few senders keep cookies |
| Keep refusals at control | Refusals come by the thousand in an overload, and control would be on the write path |
| The refusing gateway arbitrates. It tells the others what it has refused before it replies, and they claim a refusal from it | This is the likeliest. Gateways have no connections to each other, and no port for members |

An `Idempotency-Key` avoids all of this. So does a load balancer that keeps each sender to one gateway, but for lost replies.

**Test.** `TestAnUnkeyedRetryAtAnotherGatewayIsStoredOnce` and `TestABulkRetryInOtherBatchesAtAnotherGatewayIsStoredOnce` in `internal/write/intake`.
