# A retry that is dated ahead is stored twice after a change of rules and a restore

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md), which misses this case.

**How it shows.** A keyed request has lines that are dated 10 minutes ahead. The rules that route them change, and a new cluster restores a backup before that time comes. The request is sent again, and its lines are stored twice. Lines that are not dated ahead are stored once.

**Cause.** By the code, a gateway surveys the shards when the restore changes the settings, which is before the lines are written. So `ingest.Writer.AreNew` takes their times for unused, and the gateway looks for no first try.

**Fix.** A restore voids every survey as it begins and as it ends. Meanwhile, a request gets 503 if the backups may have a first try of it from before a change, and that is not yet restored. The restore's record says how its batches are dated, so other requests do not wait.

**Cost.** A backlog from before a change that alters it waits for the restore.

**What failed.** Holding only lines that are dated before the change, or ahead of the present. The model found lines that had been ahead, and no longer were.

**Test.** `TestARetryThatIsDatedAheadIsStoredOnceAfterARestore` in `cluster/backup`, and `TestEachSendersRequestIsStoredOnceInAnyHistory` in `write/intake`.
