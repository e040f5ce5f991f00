# A resend repeats made-up lines once the others' dataset is removed

State: open

**Found by** an independent test of [the search for first tries](first-tries.md).

**How it shows.** Rules drop some of a keyed request's lines, and route all the others to one dataset. The rules go, and a resend makes up for the dropped lines. The dataset is removed. One more resend stores the made-up lines again, and puts the others in the default dataset.

**Cause.** `HasTaken` says no for a removed dataset's batch, and a gateway asks for the made-up lines' batch only after it has found the first division.

**Why it is left.** A removed dataset's batches are soon erased, so a yes for them would only shorten the gap. A fix needs the gateway to ask for each earlier division's remainder, under each later list of rules.

**Test.** `TestMadeUpLinesAreNotRepeatedOnceADatasetIsRemoved` in `write/intake` is expected to fail.
