# Lines that are resent after their retention never reach a replica that missed the write

State: fixed

**Found by** an independent tester of the core.
**How it showed.** Complete answers had 180 to 230 of 300 acknowledged lines. After two ordinary disk replacements they had none.
**Cause.** A replica's memory of recent batch IDs was never told of expiry. Pulls took a deleted batch for held, and moved their cursors past the new copy.
**Fix.** That memory keeps each batch's arrival, and [an expired copy counts as absent](../../replaced/expired-copies.md) there and in the store. Each listing brings its sender's horizon.
**Cost.** One number in each listing.
**Test.** `TestAReplicaThatMissesAResendAfterExpiryFetchesIt` in `internal/replication/replica/expiry_test.go`.
