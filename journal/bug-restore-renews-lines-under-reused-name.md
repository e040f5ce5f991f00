# Lines that are restored under a name that was used before arrive anew

State: open

**Found by** an independent test of restores.

**How it shows.** A dataset is removed and added again, and `restore --into` gives it lines from before the removal. Their age counts from the restore, so they stay for up to twice the retention. None is lost.

**Cause.** A dataset's number follows from its name, and a removal raises that number's horizon for good. A batch that kept its arrival would be dropped at once.

**What a fix needs.** A new number for each use of a name. Lowering the horizon will not do: a node that was away for the removal would bring the old lines back.
Refusing the name would stop an operator from clearing away a restore and making it again.

**Test.** `TestLinesKeepTheirArrivalUnderANameThatWasUsedBefore` is expected to fail.
