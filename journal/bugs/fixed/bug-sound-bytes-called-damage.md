# Files with right checksums were taken for damage, or changed before they were refused

State: fixed

**Found by** an independent tester of upgrades.

**How it showed.** After an upgrade from a build before the first release, `status --wait` passed, and the first search made all three replicas
set their segments aside. After a downgrade, a node refused a replica's record of a later version, but had by then rewritten the log and
deleted a segment.

**Cause.** One error stood both for a wrong checksum and for bytes that do not parse, although every replica has the same such bytes. The
record's version was checked only after the store had opened.

**Fix.** Bytes that pass their checksum and do not parse give `ErrUnreadable`, which is never damage: in segments, payloads and the log.
Opening a store parses the first block of each old segment, and has the record checked, before it changes any file.

Two related faults were found by reading. A damaged inode (`EUCLEAN`, `EBADMSG`) did not count as damage, so the replica never opened or was
repaired. And on a disk with no room even for an empty file, an expired segment was deleted unmarked, so that a power loss made it
damage on every replica at once. The segment is now renamed into its own marker, or else stays.

**Cost.** One more read for each old segment at start. A replica with data that it cannot parse stays closed, and is not repaired in place.

**Test.** `internal/storage/store/refuse_test.go`, and `TestExpiryIsNotDamageAfterACrash` in `expire_test.go` beside it.
