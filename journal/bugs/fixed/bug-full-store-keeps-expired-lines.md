# A full store never dropped its expired lines

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A bucket at its quota kept every segment after the retention was cut.

**Cause.** A segment was removed only after the commit that dropped it, and there was no room for that.

**Fix.** After eight such commits have failed, the wholly expired segments are removed first. Nobody takes their absence for damage.

**Cost.** None.

**What remains.** [Erasing a delete](bug-full-store-cannot-erase.md), and trimming a segment of which some lines are kept, still need room.

**Test.** `TestAFullStoreIsFreedByExpiry`.
