# `ship` stores a record in the future if it mentions a later date

State: fixed

**Found by** an independent tester of the clients and connectors.

**How it showed.** `{"timestamp":NOW,"date":IN_40_DAYS}` was stored 40 days ahead, and a `time` of 2500000000 beside `@timestamp` in 2049. "The last 30 minutes" was complete without them. Sent by curl, they were right.

**Cause.** `ship`'s requests are keyed and have no `sent_at`, so the gateway took the later time for the nearer. `ship` left the choice to it.

**Fix.** `ship` chooses by the file's last change. Where the gateway would choose otherwise, it writes its choice as `time`. A `sent_at` would not do, since one request holds lines of many files.

**Cost.** Such a record also keeps the chosen time as a field. A record with several times has them read twice.

**Test.** `TestOtherTimesInARecordDoNotMoveIt` in `internal/write/ship/parse`.
