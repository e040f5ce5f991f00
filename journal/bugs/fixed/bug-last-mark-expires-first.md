# A restored virtual machine goes unnoticed once a gateway's last batch has expired

State: fixed

**Found by** a review of [marks on expired positions](bug-mark-on-an-expired-position.md).

**How it showed.** A gateway saves a batch, and then one that had arrived a little earlier. It saves nothing more in that shard. One holder is put back with its memory, to before both,
and hears from neither the gateway nor the other holder for a whole retention. Once the second batch had expired, an answer was complete without the first, until that expired too.
It was shown on replicas with a fake clock, not on real processes.

**Cause.** A gateway kept one mark for each node, of its last position. That mark says nothing once its own batch has expired, though it stands for earlier ones that last longer.

**Fix.** A gateway forgets a mark only for one of the same dataset that is no earlier in the log, and whose batch lasts as long. It stores the others, and shows them with its searches and greetings.
To a replica they are like the marks of a second gateway that is idle, so nodes of earlier releases check them too. A property test found the same mistake where two datasets' confirmations cross.

**What was weighed.** A replica could prove itself again at any expired mark, unless it has copied every peer since. That [strands healthy shards](bug-idle-gateway-strands-a-shard.md)
beside one dead node. One more position in each confirmation is not enough: of three batches in falling order of arrival, the middle one needs its own mark.

**Cost.** A shard has up to 24 such marks, of about 55 bytes, and none once a batch has been saved in order. Past 24, those that expire first are dropped. The marks file has one more field, which earlier releases ignore.

**Test.** `TestRevertedMemoryBehindAnExpiredMarkGivesNoWrongAnswer`, `TestEverySavedBatchHasAMarkThatLastsAsLong` and `TestAnOutlastingMarkCostsNoAnswerBesideADeadNode` in `internal/replication/replica`.
