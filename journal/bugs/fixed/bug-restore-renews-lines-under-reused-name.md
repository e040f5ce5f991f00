# Lines that are restored under a name that was used before arrive anew

State: fixed

**Found by** an independent test of restores.

**How it showed.** A dataset was removed and added again, and `restore --into` gave it lines from before the removal. Their age counted from the restore, so they stayed for up to twice the retention. None was lost.

**Cause.** A dataset's number follows from its name, and a removal raises that number's horizon for good. A batch that kept its arrival would be dropped at once.

**Fix.** Adding the name again sets aside the 2 s of arrivals after that horizon, as a prelude that stands for all earlier time, with a nanosecond for each second. Restored batches and the retention's horizon are folded into it alike, and lines that are sent arrive after it.
So replicas still only compare arrivals with a horizon that never falls. Segments are trimmed on the same scale, and a restore of a later backup unfolds the arrivals.

**Cost.** An arrival is kept to the second. `hot` counts from the removal for such lines. The name must be added again under cluster version 5, and not while control awaits nodes after a recovery: otherwise the lines arrive anew, as `restore` says.

**A wrong guess** was that a gateway which had missed the name's return could date a line in the prelude. One that has heard of the removal sends the dataset nothing, and a removal raises the rules' revision, by which nodes refuse one that has not.

**Options.** A new number for each use of a name would have to be mapped in queries, backups, the archive and the records of deletes, which cannot change. Lowering the horizon would let a node that was away bring the old lines back.
Refusing the name would stop an operator from clearing away a restore and making it again.

**Test.** `TestLinesKeepTheirArrivalUnderANameThatWasUsedBefore` in `cluster/backup`, and `TestUnderAReusedNameEachLineLastsItsRetention` in `model/shardmap`.
