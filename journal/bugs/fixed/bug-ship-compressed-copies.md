# `ship` sends a compressed copy of a live log, and a generation that is unpacked beside itself

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** With logrotate's `copy` and `compress`, 220 lines were stored as 820. Release 0.1.0 did not do this.

**Cause.** Since the fix for equal generations, a compressed start of the live log counted as an older generation.

**Fix.** It is a copy if it was born after ship first saw the live file. One that is already there at the first look, and is asked for, is sent with a
notice: nothing tells it from a generation with the same text.

**Cost.** None.

**Test.** `TestCompressedCopiesOfALiveLogAreNotSent`, `TestAGenerationThatIsUnpackedBesideItselfIsNotSent` in `internal/write/ship`.
