# A full store was sent a segment every 3 seconds

State: fixed

**Found by** an independent test of erasure in a full store.

**How it showed.** In a simulated 10 minutes, three replicas built and sent the same lines 513 times. A segment can have 64 MB.

**Cause.** Every failure was retried after 3 s, whatever the work had cost.

**Fix.** The wait before another upload, trim or object of an index doubles up to 2 minutes. A flush ends it, as does any new edition of the catalog. An erasure never waits, and `status` keeps showing the error.

**Cost.** Once a store has room again, uploads can resume up to 2 minutes later.

**Test.** `TestAFullStoreIsSentLittle` and `TestAFlushEndsTheWaitAfterFailedUploads` in `cluster/archive`.
