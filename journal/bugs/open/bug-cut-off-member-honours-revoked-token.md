# Members that are cut off from control go on honouring a revoked token

State: cannot be fixed

**Found by** a review of the guarantees.

**How it showed.** A gateway and its nodes miss a revocation, and reach no member that knows of it. The token searches for as long as that lasts.

**Cause.** A member goes by the last list of revocations that it had.

**Why no fix is possible.** Such members are in the same state as if nothing had been revoked and control were down, in which searches and ingest must
go on without limit. A token's `--expires` bounds the harm.
Such a revocation is not confirmed, and its command exits 1. One that is confirmed holds at every gateway, by [their leases](../../cluster/leases.md).

**Test.** `TestMembersThatMissedARevocationRefuseTheToken` in `internal/server/gateway`.
