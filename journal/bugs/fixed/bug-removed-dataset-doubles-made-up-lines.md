# A resend repeats made-up lines once the others' dataset is removed

State: fixed

**Found by** an independent test of [the search for first tries](../../replaced/first-tries.md).

**How it shows.** Rules drop some of a keyed request's lines, and route all the others to one dataset. The rules go, and a resend makes up for the dropped lines. The dataset is removed. One more resend stores the made-up lines again, and puts the others in the default dataset.

**Cause.** A replica says no for a removed dataset's batch, and a gateway asks for the made-up lines' batch only after it has found the first division.

**Fix.** If no earlier division is stored, a gateway asks for the lines that each one dropped, as every later list of rules would have stored them. Those stand for the division. That covers batches that have expired, too.

**Cost.** One more round trip, for old lines of which an earlier list dropped some.

**Test.** `TestMadeUpLinesAreNotRepeatedOnceADatasetIsRemoved` in `write/intake`.
