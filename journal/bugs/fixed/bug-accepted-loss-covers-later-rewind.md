# One accepted loss covered a later one of the archive

State: fixed

**Found by** an independent test of the fixes to the archive.

**How it showed.** One line was given up. Before the acknowledgement the store went back past 500 others, and a complete count then lacked those too. The fix for [forks](../../cluster/one-history.md) brought this in.

**Cause.** Any open doubt about segments let a replica begin an era.

**Fix.** A lost history has a doubt of its own, which names the one era that it ends.

**Cost.** None.

**Test.** `TestColdLinesAreGivenUpOnlyWhenAnOperatorSaysSo`.
