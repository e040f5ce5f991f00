# A retry that is dated ahead is stored twice after a change of rules and a restore

State: open

**Found by** an independent test of [the search for first tries](first-tries.md), which misses this case.

**How it shows.** A keyed request has lines that are dated 10 minutes ahead. The rules that route them change, and a new cluster restores a backup before that time comes. The request is sent again, and its lines are stored twice. Lines that are not dated ahead are stored once.

**Cause.** By the code, a gateway surveys the shards when the restore changes the settings, which is before the lines are written. So `ingest.Writer.AreNew` takes their times for unused, and the gateway looks for no first try.

**Not tried.** Gateways could survey again when a restore ends.

**Test.** `TestARetryThatIsDatedAheadIsStoredOnceAfterARestore` in `cluster/backup` is expected to fail.
