# `[order=88-4123]` vanishes from the start of a syslog message

State: fixed

**Found by** an independent tester of the connectors, before the fault was released.

**How it showed.** In RFC 5424 without structured data, that text became the name of an empty field, and `88-4123` no longer found the line.

**Cause.** Any `=` in the brackets passed for a parameter, and any text for an element's ID.

**Fix.** A parameter needs `="`, and an ID may have neither `=` nor a quote.

**Cost.** None.

**Test.** `TestMessages` in `internal/write/intake/syslog`.
