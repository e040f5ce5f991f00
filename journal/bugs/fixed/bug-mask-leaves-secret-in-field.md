# A masked secret stayed in a field

State: fixed

**Found by** an independent test of rules.

**How it showed.** The message showed `[masked]`, and a field that ingest had read from the same bytes had the secret. A logfmt line that `ship` had taken apart was not masked at all.

**Cause.** The mask guessed where each field came from, and knew only `NAME=` and `NAME:`.

**Fix.** What a mask covers in one copy of a value, it covers in the others. Copies are known by their text, since a shipper may have done the reading. A mask that names a field also meets that field spelled as a pair.

**What went wrong.** An independent test of the fix showed `postgres://\S+` masking `service=postgres`, so that a later rule dropped the line. A field that says where a line comes from, or that a rule selects by, is a copy only where the message names it.

**Cost.** Another field whose whole value stands in masked text by chance is masked too.

**Test.** `TestAMaskedSecretReachesNoStoredByte`, `TestAMaskCoversCopiesAndNothingElse`.
