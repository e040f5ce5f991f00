# A store that went back forked the catalog, and a recovered cluster counted lines twice

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The store lost its two newest commits, and one node restarted. After a later recovery, a complete count gave 600 of 500 lines.

**Cause.** The restarted node made other commits under the lost numbers. Its peers applied the later ones to the history that they remembered.

**Fix.** A replica that no longer finds its last commit reads the catalog anew, and uploads what is missing. Its saved progress names a nonce too. See [One archive and one history](../../cluster/one-history.md).

**Cost.** One more read of a small object for each pass and each commit.

**Test.** `TestStoresThatAreSwapped` and `TestARewriteWhoseCommitIsLostIsNotSweptAway`.
