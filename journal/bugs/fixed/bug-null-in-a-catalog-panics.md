# An archive's commit with a null segment makes its reader panic

State: fixed

**Found by** a new fuzz test of the archive's objects.

**How it showed.** A commit or snapshot with a right checksum listed `null` as a segment, and the catalog's reader panicked. A segment with no spans would have done the same. No release writes either, so it takes an edited object.

**Cause.** Only the checksum and the format's number were checked.

**Fix.** Such a record is damaged, and a segment with no spans has no latest time.

**Cost.** None.

**Test.** `FuzzRecords` in `internal/storage/catalog`.
