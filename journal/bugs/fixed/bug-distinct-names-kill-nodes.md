# Lines whose field names seldom repeat run every replica out of memory

State: fixed

**Found by** an independent tester of [the bounds on writing a segment](bug-wide-lines-swell-a-segment.md), before the fault was released.

**How it showed.** 200 requests of 1 MB, each line a map of 900 new names, killed two or three nodes that were held to 1.5 GiB. They died again after a restart, since the merge was tried again.

**Cause.** A merge lists, sorts and indexes every different name. The bounds counted moved fields and the index of words, and not that list.

**Fix.** Tables with over a million different names between them are not joined. One table alone is bounded by its text. The same load now peaks at 1,185 MiB at most, in two runs.

**Cost.** Such lines stay in smaller segments.

**Test.** `TestTablesWithTooManyNamesAreNotJoined` in `internal/storage/segment`.
