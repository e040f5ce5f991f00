# A part with no shard could not be restored

State: fixed

**Found by** an independent test of backups.

**How it showed.** With more parts than shards, and any delete, the empty part was refused as being of other backups.

**Cause.** A backup learnt of deletes only from its shards' pages.

**Fix.** A part with no shard asks the gateway for them.

**Test.** `TestARestoreBringsBackWhatTheSettingsFileLacks`.
