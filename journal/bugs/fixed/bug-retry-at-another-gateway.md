# A refused request with no key is stored twice if its retry goes to another gateway

State: fixed

**Found by** an independent tester of release 0.1.0.

**How it showed.** 100 lines were refused after they had been stored, and were sent again through a second gateway. A complete search gave 200.
So it did after a restart of the first gateway. A `_bulk` request with `_id`s did the same, if its retry there was [batched differently](bug-bulk-retry-rebatched.md).

**Cause.** Nothing in a request with no key tells a retry from a new, equal one, whose lines must be kept too. Only the gateway that [refused it](../../ingest/refusals.md) expected a retry.

**Fix.** Gateways send each other [notices](../../../docs/formats/wire.md#notices), through the controller (`intake/peers.go`). Before a gateway refuses a write that some node may have, it tells the others a hash of the request,
and of each document with an `_id`. A gateway that gets a request with such a hash asks the others.

- An unkeyed refusal may be redeemed only once, or two acknowledged requests would share one copy. So it moves, and is never copied: its holder forgets it before answering, and nothing is sent twice.
  A stopping gateway gives all of its refusals to one other, or leaves them with the controller for the next that starts.
- A refusal names the times and sizes of its lines, so a release that reads the request differently does not reuse its IDs.
- For documents, the holder makes the refused write again, and answers which documents are now saved. No line's text passes through control.

Any notice may be lost. That repeats lines, as before, and loses none.

On real processes, 24 senders took each request to any of three gateways, while all nodes were paused three times. Of 28,235 acknowledged lines, 6,915 of them in equal requests, each was stored once.
The build before stored 209 twice. With control also killed in each pause, 89 were stored twice. No run lost a line.

**What was weighed.**

| design | why not |
| --- | --- |
| Give the refusal to the sender, as a cookie | A sender's equal requests would each carry it, and lose lines. Few senders keep cookies |
| Keep refusals at the nodes | Most refusals come while the nodes are stalled, and so do their retries |
| Keep refusals at control | A retry at the same gateway would then repeat lines after an election |
| Have nodes drop a write that is past its deadline | It misses the write that one replica stored in time |

**What stays.** A refusal that is [out of reach](../undecidable/bug-refusal-is-out-of-reach.md), and a retry [after a lost reply](../undecidable/bug-retry-after-a-lost-reply.md).

**Cost.** Two new messages on the control lane, which are sent only to members that say they take them. A refusal of a write that was sent waits for one round trip through control, and at most 0.5 s.
Its retry elsewhere waits for another, and up to 2 s beside a frozen gateway. For up to 20 minutes after any such refusal, every gateway hashes each unkeyed request, and each document with an `_id`.
A gateway that has just started holds unkeyed requests for up to 1 s if control is down. About 30 MiB more at a gateway, and 16 MiB at the controller.
Every unkeyed chunk's times and sizes are hashed. `BenchmarkRequest` on plain lines, averaged over six protocols and run in turns, took 622, 678 and 759 ns a line at 5369d50, and 715, 814 and 759 at 6b4673e.
The medians differ by 12%, and the ranges overlap.

**Test.** `internal/write/intake/peers_test.go`, and on real processes `TestARefusedRequestIsStoredOnceThoughItsGatewayDoesNotGetTheRetry` in `internal/server/gateway`.
