# A `_bulk` retry with IDs is stored twice if a document mentions another date

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** One document with a future date, or a time with no year inside its message, made an identical retry of 100 documents give 200 lines.

**Cause.** A request counted as keyed only if no line's time could depend on the gateway's clock. That flag was also set for times that were never used, inside the message or beside the protocol's own.

**Fix.** Only the time that is used sets the flag. A request with IDs is now always keyed: if its times may depend on the clock, they go into its batches' IDs. So a retry that gets the same times is stored once, and one that gets others is never mistaken for it.

**What was weighed.** Choosing among the times without the clock, as for a keyed request with no `sent_at`, would store a line under next week's date.

**Cost.** None.

**Test.** `TestARetryWithIDsIsStoredOnceWhateverOtherTimesItNames` in `internal/write/intake`.
