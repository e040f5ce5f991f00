# An open tail skips a dataset that its role has gained

State: fixed

**Found by** an independent test of datasets and rules.

**How it showed.** Lines were saved in a dataset that a role had just been given. Its open tail passed over them, and announced no gap.

**Cause.** A request's access was fixed when it was admitted.

**Fix.** `guard.Access` follows the settings. Each round of a tail vouches for them, and chooses its datasets again. A reply is dropped if that choice no longer stands when it comes. A tail ends if a name that it gave now stands for another dataset.

**Cost.** Such a round lists its shards as missing, and the next makes up for it.

**Test.** `TestAnOpenTailReadsADatasetThatItsRoleGains` in `server/gateway`.
