# Lines that a rule dropped, and that are sent again, lose their place among equal times

State: fixed

**Found by** an independent test of rules.

**How it shows.** A rule drops every other line of a request whose lines share a timestamp. The rule is withdrawn, and the request is sent again. The lines come in the order 0, 2, 4, 1, 3, 5.

**Cause.** Ties sort by ID, which is a batch and an index in it. The stored lines keep their IDs for good, and those leave no room between them.

**Why it was left at first.** A batch would have to number its lines by their places in the request, and two batches would have to sort as one. That changes the stored format.

**Fix.** The promise changed, and the behaviour did not. [The manual](../../../docs/ingest.md#across-a-change-of-the-settings) now says that lines which are sent again after a rule dropped them are a second request. Each of the two keeps its own order. The only other way was to withhold those lines, which users already get.

**Test.** `TestLinesThatWereDroppedAndSentAgainAreASecondRequest` in `write/intake`.
