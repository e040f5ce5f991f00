# A record that has a level gets no fields from the pairs in its message

State: fixed

**Found by** an independent test of parsing.

**How it showed.** `order:=77` missed a JSON record whose message was `ERROR card declined order=77 user=ann`, or began with rsyslog's space.

**Cause.** A short cut skipped the message of a record that had a time and a level. It looked for closing pairs only in raw text, and stopped at a leading space.

**Fix.** The short cut is the same for every protocol, and passes over leading spaces.

**Cost.** Such messages are now parsed, and their fields are stored. That was not timed. A request with no key is named by its lines, fields included, so its retry across the upgrade from 0.3.0 is stored twice. We missed that, and an independent test of the upgrade found it.

**Test.** `TestALeveledMessageGivesItsPairs` in `internal/write/intake/normal`.
