# A recovered cluster surveys its shards before they have the archive

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md).

**How it showed.** After `admin recover`, retries across an earlier change were stored twice, if they were dated ahead or a shard was missing.

**Cause.** The inherited history started a survey, which replicas answered before they had taken in the archive.

**Fix.** Such a replica's no does not count until it has.

**Test.** `TestARecoveredClusterKnowsARetryThatIsDatedAhead` in `server/node`.
