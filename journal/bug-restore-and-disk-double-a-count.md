# A lost disk that is put back after added shards and a restore doubles unkeyed lines in counts

State: open

**Found by** an independent tester of [the fix for keyed lines](bug-disk-put-back-doubles-a-count.md). Commit 1df2c7c has it too.

**How it showed.** Unkeyed lines are dated an hour ahead, and backed up. A loss is accepted, shards are added, the backup is restored, and the lost disk is put back. A search has 600 lines, and a complete count 850, for good.

**Cause.** A restore sends a batch of those times to the home that its ID gives. A count corrects the returning copy only if its stored home is one that the ID could give, and an unkeyed batch may lie on any old shard.

**Left to try.** Give every batch that the survey cannot have seen the home of its ID, whatever its stored one. A diverted batch's two copies must then still agree, though their arrivals differ. No fix has been built.

**Test.** `TestADiskThatIsPutBackAfterARestoreDoublesNoCount` in `internal/server/node`.
