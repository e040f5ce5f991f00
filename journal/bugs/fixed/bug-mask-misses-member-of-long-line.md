# A mask that names a field missed that member of a long line

State: fixed

**Found by** a test of records with very many members.

**How it showed.** Under `password=\S+`, `"password":"hunter2"` was stored in a record of 100,000 members. So it was in an object of 1 MiB behind a level, and far into a shipped line of 9 MiB.

**Cause.** Such a mask met only fields, and these lines stay text.

**Fix.** In a message of 64 KiB or more, the mask also meets each value that follows a JSON key. The search needs no whole object, so it works on a piece.

**What failed.** At first a value was known only by its last key. An independent tester showed that `db\.pin=\S+` then missed `{"db":{"pin":…}}`. The search now follows the objects that open in the text.

**Cost.** Only such messages pay, and only under a mask that names a field: 30 ms for 8 MB without that name, and 3 s with 110,000 members to mask.
A retry across the upgrade has the cost of [any change to the masks](bug-masked-trace-id-stays-in-hex.md).

**Test.** `TestAMaskFindsAMemberOfALongLine` in `internal/write/intake`, and `TestOnlyTheNamedMembersOfALongMessageAreMasked` and `TestADottedNameIsMaskedInALongMessage` in `internal/model/rules`.
