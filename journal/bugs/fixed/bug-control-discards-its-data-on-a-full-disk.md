# On a full disk a control member discards its data, and restarts in a loop

State: fixed

**Found by** an independent tester of access control, and the fault tool before that.

**How it showed.** While its disk stayed full, a member executed itself again up to 31 times in 30 s, and could lose a SIGTERM. With all three full, every member dropped its data. Nodes could not save the map either, so a confirmed revocation was once lost.

**Cause.** Whatever etcd called fatal was taken for damage. The check for a signal also came before a pause, and the next program knew nothing of it.

**Fix.** A lack of room keeps the data. The member stops sending to its peers, so that they elect another, answers `/healthz`, and starts again once it can allocate 16 MiB. It starts no etcd without that room. A signal is looked at last, and ends it with 0.

**What was guessed wrong.** The first script seemed to hold on later code, only because `admin retention` had come to need `--yes`, so the map never changed.

**Cost.** A control member with under 16 MiB free stays out of the quorum.

**Test.** `TestControlKeepsItsDataOnAFullDisk` in `internal/cluster/control`. It needs root, to mount a small disk.
