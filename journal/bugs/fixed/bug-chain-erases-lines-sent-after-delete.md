# A chain of backups erased lines that were sent after a delete

State: fixed

**Found by** an independent test of backups.

**How it showed.** A keyed import expired, was deleted, and was sent again. Restoring both backups gave none of its lines.

**Cause.** The older copy was erased, and had expired, so it arrived anew. It then stood for the later copy.

**Fix.** Backups were written newest first, which [was not enough](bug-restored-chain-once-lacked-its-line.md). The older copy is now left out.

**Test.** `TestAChainKeepsLinesThatWereSentAgainAfterADelete`.
