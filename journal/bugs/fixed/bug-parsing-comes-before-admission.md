# A flood of long queries was parsed far past its deadline

State: fixed

**Found by** a test of a gateway under many costly queries.

**How it showed.** 400 queries of 1,680 formulas at once took 21 s, with a timeout of 8 s.

**Cause.** Parsing comes before admission, and cannot pause. All 400 shared the processors.

**Fix.** Searches whose query has 2 KiB or more take turns, on half of the processors. One whose turn has not come in time for admission is busy.

**What remains.** LogQL, `/api/v1/parse` and the checks of rules take no turn.

**Cost.** Shorter queries pay nothing. The turns go by arrival, so one caller's flood can make another's long query busy.

**Test.** `TestLongQueriesTakeTurnsToBeParsed` in `read/search`.
