# Moving an archive made lines go cold in the one that was left

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The manual's step 3 sets the new URL and `hot` together. Counts were then partial, and the shard uploaded nothing more.

**Cause.** An archiver took `hot` from the newest map, and its store from the map that it had started with.

**Fix.** Just before it drops a batch, it checks that one map has both its store and its hot periods.

**Cost.** None.

**Test.** `TestNoLineGoesToAnArchiveThatTheSettingsHaveLeft`.
