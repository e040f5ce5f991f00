# A recovery undid a revocation or a longer retention that had been confirmed

State: fixed

**Found by** reading the code, in an independent test of the archive.

**How it showed.** A cluster that was lost within 3 s of such a change, or while its store was down, came back with the earlier setting.

**Cause.** Only a delete waited for the archive. The first shard's nodes recorded the settings in their own time.

**Fix.** These commands wait for the record too, and say so if it is not made in time.

**What failed.** A second test found that `logout` took another path, and that asking one shard's nodes failed the command whenever that shard was dead. Up to 16 nodes are now asked.

**Cost.** They take 2 s longer while the store is down. A revocation or a sign-out then takes 8 s, and exits 1.

**Test.** `TestAConfirmedChangeIsInTheArchive` in `server/gateway`.
