# A restored virtual machine goes unnoticed once a gateway's last batch has expired

State: open

**Found by** a review of [marks on expired positions](bug-mark-on-an-expired-position.md).

**How it shows.** A gateway saves a batch, and then one that had arrived a little earlier. It saves nothing more in that shard. One holder is put back with its memory, to before both,
and hears from neither the gateway nor the other holder for a whole retention. Once the second batch has expired, an answer is complete without the first, until that expires too.
It was shown on replicas with a fake clock, not on real processes.

**Cause.** A gateway keeps one mark for each node, of its last position. That mark says nothing once its own batch has expired, though it stands for earlier ones that last longer.

**What was weighed.** A replica could prove itself again at any expired mark, unless it has copied every peer since. That [strands healthy shards](bug-idle-gateway-strands-a-shard.md)
beside one dead node, and mends nothing once control has dropped the other holder. A mark could carry the latest arrival that it stands for, but no position would then be known to last so long.

**Left to try.** A confirmation could name a position that outlasts all before it, as well as its own.

**Test.** `TestRevertedMemoryBehindAnExpiredMarkGivesNoWrongAnswer` in `internal/replication/replica`.
