# A request with no key is stored twice if its retry goes to another gateway

State: open

**Found by** an independent tester of release 0.1.0.

**How it showed.** 100 lines were refused after they had been stored, and were sent again through a second gateway. A complete search gave 200.

**Cause.** Nothing in such a request tells a retry from a new, equal one, whose lines must be kept too. Only the gateway that
[refused it](refusals.md) expects a retry.

**What a fix needs.** Gateways would have to share their refusals, and give each out once by consensus: one that was taken twice would lose lines.
That has not been tried. A retry after a lost acknowledgement can never be told apart. An `Idempotency-Key` avoids both.

**Test.** `TestAnUnkeyedRetryAtAnotherGatewayIsStoredOnce` in `internal/write/intake`.
