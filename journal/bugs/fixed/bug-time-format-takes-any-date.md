# With `--time-format`, `ship` takes any date that fits over the line's own

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** `{"due":"17/01/2027 00:40:53","time":"08/01/2027 00:40:53"}` was stored on the 17th. So it was if `time` was RFC 3339, and so was a plain line that began with such a time and mentioned the other.

**Cause.** The first member or text that fitted the layout served, whatever its name or place.

**Fix.** The best of the usual names that holds a time serves, in the layout or not. Another member serves only if there is none. In a plain line, a date after a usual time, a level and some words is part of the message.

**Cost.** A record that has a usual time, and is to take another member's, now needs `--time-field` too.

**Test.** `TestALayoutTakesNoOtherDateForALinesTime` in `internal/write/ship/parse`.
