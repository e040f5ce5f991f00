# `ship` jams on a request of its own that is too large

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** One logfmt line held 6 MiB of zeros. Every run got 413 and exited 1.

**Cause.** The value was sent twice, as a field and in the message, at six bytes for each zero. Rows of a W3C log had the same fault.

**Fix.** Such a line of over 4 MiB goes as text alone. One that 0.1.0 left in an outbox is sent without its long fields, which its message also holds.

**Cost.** None.

**Test.** `TestTheGatewayTakesWhateverALineHolds`, `TestVersion1RequestThatNoGatewayTakesIsMended` in `internal/write/ship`.
