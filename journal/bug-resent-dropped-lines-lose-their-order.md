# Lines that a rule dropped, and that are sent again, lose their place among equal times

State: open

**Found by** an independent test of rules.

**How it shows.** A rule drops every other line of a request whose lines share a timestamp. The rule is withdrawn, and the request is sent again. The lines come in the order 0, 2, 4, 1, 3, 5.

**Cause.** Ties sort by ID, which is a batch and an index in it. The stored lines keep their IDs for good, and those leave no room between them.

**Why it is left.** A batch would have to number its lines by their places in the request, and two batches would have to sort as one. That changes the stored format.

**Test.** `TestLinesThatWereDroppedAndSentAgainKeepTheirOrder` in `write/intake` is expected to fail.
