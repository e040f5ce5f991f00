# A count is too low once a diverted batch has changed its home

State: fixed

**Found by** an independent tester of [the fix for two restores at once](bug-two-restores-at-once.md), which brought it in. No release had it.

**How it showed.** One backup's restore was cut short, another cluster's backup of the same lines was restored, and a gateway counted. The lines expired, and the same was done with the backups swapped.
That gateway's complete counts then had 2,549 of 3,000 lines, until it restarted. Searches were right.

**Cause.** Such a restore stores a batch as diverted, so its home and its stand-in had changed places. The gateway remembered the first home, and asked that one whether it held the batch.
It did, as the stand-in, and so the only copy was taken for a second one. Nor was the new home asked, which could count a batch twice.

**Fix.** A batch that is reported with another home than the remembered one is asked about anew, and the memory is replaced. A shard's word that it holds a batch does not cancel its own count of it.

**Not covered.** A batch that returns to the same stand-in with a third home is still folded in there, unseen. That was only reasoned about.

**Cost.** One more round in the first count that meets such a batch.

**Test.** `TestACountIsExactWhenABatchHasChangedItsHome` in `internal/read/search`.
