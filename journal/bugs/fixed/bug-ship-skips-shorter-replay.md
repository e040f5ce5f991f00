# `ship` takes a replay that was cut short for a copy of the next

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** A job printed eight or more old dates, and died. Its log was copied and truncated, and the job ran again and got further, all between two looks. The lines that both runs printed were stored once.

**Cause.** A copy of a log that is being backfilled leaves the same names, bytes and order of times, and `ship` took both for that.

**Fix.** Old dates prove no copy once the source has changed. The file is sent, with a notice.

**Cost.** Such a true copy repeats.

**Test.** `TestACopyThatMayBeAnEarlierReplayIsSentWithANotice` in `internal/write/ship`.
