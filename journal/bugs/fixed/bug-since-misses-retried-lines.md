# Lines that are saved after a cut are in neither a backup nor the next

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** A machine with a node and a gateway was cut off for over 2 minutes, and a full backup was taken meanwhile. Its senders retried, and got 200 after the cut.
The next backup's `--since` overlapped as the manual asks, and the chain passed `--check`. It restored 210 to 250 of 300 lines.

**Cause.** The first attempt had reached one replica, and the batch kept that arrival. `--since` assumed that a batch is saved within a minute of arriving.

**Fix.** Each node keeps the times for which its replicas were not caught up with a fellow. A gateway asks two members, and if `--since` falls into such a time, reads the shard from its start.
Two are enough, since a batch that both had was in the earlier backup. The writes of a restore count as such a time too, in case it is acknowledged while it still runs.

**What was weighed.** Control could date a member's return, as it does a restore. But it sees no cut while it is down, and backups run without it.

**Cost.** A backup reads more after an outage that spans its `--since`. It reads a shard whole if that has gained a replica on a new node within `--since`, or was upgraded from 0.1.0 within it.
Each node writes one small file a minute.

**Test.** The tests in `internal/cluster/backup/contact_test.go`, and `TestABackupHasALineThatWasSavedLongAfterItArrived` in `internal/server/node`.
