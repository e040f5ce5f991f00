# A lost disk that is put back doubles a count for good, if the shard has had another loss since the growth

State: fixed

**Found by** two independent testers, of replication and of restores.

**How it showed.** [The steps that double a count](bug-disk-put-back-doubles-a-count.md), with a second accepted loss before the disk is back. A search had 40 lines, and a complete count about 70.

**Cause.** Control marked a shard as strayed only if its fence was later than its latest doubt. A second loss moves that doubt past the fence, and an acknowledgement drops the earlier ones.

**Fix.** A loss takes its epoch from the time, so a fence in such an epoch has followed one. Control goes by that, and by the map's note of a loss that release 0.1.0 accepted.

**What failed or was guessed wrong.** Marking every shard that has a fence and a doubt was only reasoned about. It would [slow the counts of clusters that lost nothing](bug-restore-beside-a-down-node-slows-counts.md).

**Left.** If control's clock was before 00:17 on 1 January 1970 at the first loss, its epoch is small, and a later doubt still hides it.

**Cost.** None beyond that of strays.

**Test.** `TestADiskThatIsPutBackAfterASecondLossDoublesNoCount` in `internal/server/node`, on real processes, and `TestOnlyADiskThatASurveyMissedMakesStrays` in `internal/model/shardmap`.
