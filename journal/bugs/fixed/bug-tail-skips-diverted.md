# While a shard is down, a tail skips its diverted lines

State: fixed

**Found by** an independent tester of reads.

**How it showed.** With one batch dated ahead in the log before the tail began, it skipped every diverted line of an outage, with
a gap. Late diverted lines were skipped even without one.

**Cause.** A diverted batch was left out if its timestamp lay in the span of the forgotten ones. That span covered all that came
before the tail, and all that it had shown over 8 s before.

**Fix.** Batches from before the tail no longer count, since a retry of one is no repeat. The cursor lists 1,024 settled batches
and 2,048 that are dated ahead, so a tail that has shown fewer is exact, and for a busier one only lines later than all of those
are in doubt. They are still left out with a gap: a bounded cursor cannot tell them from a retry while their home is down.

While a shard is down or behind, the cursor lists as many as it has room for, so a home that catches up first does not put its
stand-in's lines in doubt.

**What failed or was guessed wrong.** Forgotten batches dated ahead first shared one span. With two wrong clocks the present moved into
it, as a tester showed, so there are now up to four. `TestThePresentPassesBetweenTwoWrongClocks` keeps that case.

**Cost.** A cursor grows to about 15 KB once a tail has shown 1,024 batches, and further [with lines dated ahead](../open/bug-tail-skips-beside-wrong-clock.md).

**Test.** `TestDivertedLinesAreShownWhateverCameBeforeTheTail`, `TestLateDivertedLinesAreToldFromRetries` and
`TestLinesDatedAheadAffectNoOthers` in `internal/read/explore/forget_test.go`.
