# An attribute that holds a duration dates a record decades ago

State: fixed

**Found by** an independent tester of the protocols.

**How it showed.** An OTLP record had only an observed time, and the attribute `time` with 1200000000, which is 1.2 s in nanoseconds. It was stored in 2008.

**Cause.** Any time among a record's fields or in its text outranked the observed time, however far off it was.

**Fix.** Beside a collector's or a runtime's time, another must be one at which the line could have been written (`normal.CouldPrecede`). It may not lie over a day ahead.
A whole number of up to 13 digits, or a member named `date`, must be under a week old, or under a year if it falls between whole seconds. Otherwise it stays a field.
At first this held for every count. That cost replayed logs of journald and Caddy their times, though no duration has 16 digits, or ten and a decimal point.
That holds for OTLP's attributes and bodies, for OpenTelemetry's records as JSON documents, for syslog with no time in its header, and for containers' logs in `ship`.

**Why a week.** With a year, every duration from 1.767 to 1.799 s would still pass for a second of 2026.

**Cost.** An old log that a collector replays, with counts since 1970 that it has not parsed, takes the observed time. Dates under the usual names still serve at any age.

**Tests.** `TestBothEncodingsAgree` in `internal/write/intake/otlp`, and `TestTheRuntimesTimeBeatsOneThatIsFarOff` in `internal/write/ship/parse`.
