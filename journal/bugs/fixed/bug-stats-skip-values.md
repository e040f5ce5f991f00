# Statistics leave values out in silence

State: fixed

**Found by** trying the questions of an outage.

**How it showed.** `sum(took)` of `500ms`, `1.5s` and `58s` was 0, complete and with no hint. The manual's remedy, extracting the number before `ms`, gave a p99 of 943 for a true 3,756.

**Cause.** The functions took only bare numbers, though a filter compares durations.

**Fix.** A duration counts as its seconds, exactly. Each shard's reply has an example of a number, of a duration and of any other value that it met in each field (`agg.Census`), from which the gateway makes hints.

**Options.** A probe after the answer is skipped under load, when the hint matters as much. Counting skipped values in each group would grow every state. An example for the whole reply costs a few bytes.
In three runs each, `p99(duration_ms) by service` took 10.6 to 14.0 ns a line before and 11.9 to 14.0 after. `sum(duration_ms) by trace_id` took 291 to 416 before and 299 to 369 after.

**Tests.** `TestSumsDoNotRound` in `internal/model/agg`, and `TestACompleteAnswerDoesNotMislead` in `internal/read/search`.
