# Over HTTP, a message that starts with a far-off date gives that date to its neighbours

State: fixed

**Found by** an independent tester of mixed workloads.

**How it showed.** A request had `{"msg":"2030-01-01 00:00:00 certificate expires"}` and `{"msg":"disk full"}`. Both were stored in 2030, so a complete search of the last 30 minutes had neither.

**Cause.** A time that starts a message is the line's, and a line with no time takes its neighbour's. Only `ship` asked whether such a time could be when the line was written.

**Fix.** The gateway has `ship`'s rule. A time in a message's text is left alone if it is over a day after the sending, and after the time at which a collector saw the line. A time that the sender has named always serves.

**What stays.** A keyed request with no `sent_at` needed [a fix of its own](bug-keyed-request-takes-a-future-date.md). A date in the past cannot be told from a backlog's.

**Cost.** A host whose clock is over a day ahead, and which sends plain text, now has its lines dated by their arrival. A keyed retry of such a request that crosses the upgrade is stored in both forms.

**Test.** `TestADateFarAheadInAMessageIsNobodysTime` in `internal/write/intake/normal`.
