# One replica's odd read error was reported as a malformed batch

State: fixed

**Found by** a review of the write path.

**How it showed.** By reading: a replica that met `ESTALE` while it looked for an earlier copy of a batch told the sender that no retry could help.

**Cause.** Any error of an append that was not known to be the disk's was blamed on the batch.

**Fix.** The store says when the batch itself is at fault. Any other error is the disk's, and the sender tries again.

**Cost.** None.

**Test.** `TestOnlyAMalformedBatchIsRefusedAsInvalid` in `internal/replication/replica/write_refusal_test.go`.
