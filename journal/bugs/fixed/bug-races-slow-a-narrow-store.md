# Cold reads are raced while their bytes are arriving

State: fixed

**Found by** an independent test of [the fix for held-up reads](bug-cold-read-waits-for-one-request.md), before its release.

**How it showed.** Over a link of 4 MB/s, a count that needed 17 MB took 48 MB and 12 s, and not 4.6 s.

**Cause.** A read counted as held up, and a store as silent, until the whole read had ended.

**Fix.** Both go by when bytes last came.

**Test.** `TestASlowDownloadIsNeitherRacedNorCalledSilent` in `storage/cold`.
