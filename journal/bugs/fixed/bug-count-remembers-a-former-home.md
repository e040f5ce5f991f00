# A count is too low once a diverted batch has changed its home

State: fixed

**Found by** an independent tester of [the fix for two restores at once](bug-two-restores-at-once.md), which brought it in. No release had the low count.

**How it showed.** One backup's restore was cut short, another cluster's backup of the same lines was restored, and a gateway counted. The lines expired, and the same was done with the backups swapped.
That gateway's complete counts then had 2,549 of 3,000 lines, until it restarted. Searches were right.

**Cause.** Such a restore stores a batch as diverted, so its home and its stand-in had changed places. The gateway remembered the first home, and asked that one whether it held the batch.
It did, as the stand-in, and so the only copy was taken for a second one. Nor was the new home asked, which could count a batch twice.

**Fix.** A batch that is reported with another home than the remembered one is asked about anew, and the memory is replaced. A shard's word that it holds a batch does not cancel its own count of it.

**What failed.** A batch that returned to the same stand-in with a third home was still folded in there, unseen. Another tester showed it, on commit a6ec326 too: keyed lines that were dated ahead expired, shards were added, and 4 of 4 were counted twice once they were resent in an outage.
A gateway now forgets the diverted batches that it knows at each growth and each restore.

**Cost.** One more round in the first count that meets such a batch, or any diverted batch after a growth or a restore.

**Test.** `TestACountIsExactWhenABatchHasChangedItsHome` and `TestACountIsExactWhenABatchReturnsToItsStandInWithAnotherHome` in `internal/read/search`.
