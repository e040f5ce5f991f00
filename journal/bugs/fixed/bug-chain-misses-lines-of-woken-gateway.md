# A chain of backups lacks the lines of a gateway that was frozen

State: fixed

**Found by** an independent test of backups.

**How it showed.** A gateway was frozen in the middle of a request for over 2 minutes, and a backup was taken. After the retries and the next backup, a restore lacked up to 63,000 acknowledged lines.

**Cause.** The woken gateway sent its batches with their old arrival. Backups assumed that none comes so late, which nothing enforced.

**Fix.** A gateway sends no batch past its deadline. It can still be frozen just after that check, so a replica that takes a batch over a minute after its arrival first stores that span of time with its contacts. The next backup then reaches back to it.

**Cost.** A sync for each run of late batches. `--since` reads more after one, after a restore, and while a node's clock is over a minute ahead.

**Test.** `TestABackupHasALineThatAFrozenGatewaySentLate` in `server/node`, and `TestABatchIsNotSentPastItsDeadline` in `write/ingest`.

**Not done.** A replica that refused late batches would refuse every write if its clock were wrong.
