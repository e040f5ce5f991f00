# Made-up lines stand for a first try that was never made

State: fixed

**Found by** an independent test of retries, with a random model of aliases and rules.

**How it showed.** A keyed request by an alias had a line dropped, and a resend made up for it. For a while the alias had led elsewhere, while a rule routed the other line to the same dataset. One more resend stored that line twice. After a delete it got 409, and yet brought the line back.

**Cause.** The IDs of made-up lines cover their first try's fates, but not its alias's dataset, so they fit both divisions. The true one was passed over, since it was the present one, or since it [did not show its sender](bug-old-batch-does-not-show-its-sender.md).

**Fix.** Made-up lines stand for a division only if no other with the same fates has left a trace. So the present one is asked for too, and a batch that may be another sender's comes before any made-up lines. Those must pass the test of their own dataset's sender, if their first try needs none.

**Test.** `TestARemainderDoesNotStandForATryThatWasNeverMade` in `write/intake`.
