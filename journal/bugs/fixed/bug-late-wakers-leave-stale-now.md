# After the clocks jump, "now" is the old time again if most nodes are heard late

State: fixed

**Found by** an independent tester of [the fix for jumps](bug-stale-now-after-a-jump.md).

**How it showed.** All clocks gained an hour. One node answered at once, and the others after 12 s. For up to 1.8 s more, default searches were complete with no lines, and their range ended an hour back: 8 of 8 times.

**Cause.** Ten seconds after the first answer the gateway went on with the time that it had, though that one answer contradicted it.

**Fix.** It goes on with the old time only if some node still has that. Otherwise it does as at a start: two machines that agree with it set the time, and [one gives partial answers](bug-first-machine-up-sets-the-time.md).

**What failed.** The first version made a guess after a jump, but went on waiting for the round to end. Beside a dead machine, two clocks that had stepped by 20 and 25 s made it refuse every line. An independent tester found that. A guess now ends the round, and drops the old time.

**Cost.** After a jump, with no majority and no node on the old time, ranges are partial or [busy](../open/bug-two-clocks-that-differ.md) until more machines answer. Lines are refused too, if the clocks are over a minute apart.

**Test.** `TestOneNodeAfterAJumpConfirmsOnlyTheOldTime` and `TestClocksThatDifferALittleAfterAJumpDateLines` in `internal/read/fanout`. The finder's script holds.
