# Erased lines came back as blank ones once their delete was given up

State: fixed

**Found by** an independent test of deletes.

**How it showed.** After a lost `delete.key` and `accept-loss`, each refilled replica showed the deleted lines, empty, in complete answers.

**Cause.** A listed line was erased to a blank that only the record's list hid, and a new node did not fetch a record that had been given up.

**Fix.** Every erased line is a tombstone, which needs no list. For the blanks of earlier releases, a member also asks once for each record that was given up, since a list needs no key.

**Cost.** A segment with tombstones lists its field names by the slower way, for as long as it lives.

**What is left.** A blank of an earlier release shows if its record is on no member and in no archive.

**Test.** `TestAnErasedLineStaysHiddenWithoutItsRecord`.
