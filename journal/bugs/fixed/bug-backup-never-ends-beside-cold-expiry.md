# A backup never ended while cold segments expired

State: fixed

**Found by** an independent test of the archive.

**How it showed.** Reading a shard took longer than the time between two expiries, so it began again for ever.

**Cause.** The backup went by the horizons of its snapshot, and failed on a segment that had expired since.

**Fix.** It goes by the store's present horizons, before a read and after one that fails.

**Test.** `TestABackupGoesOnPastASegmentThatExpiresMeanwhile`.
