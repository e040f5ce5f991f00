# A pair in a sentence replaces a field that `ship` adds

State: fixed

**Found by** a test of the real programs.

**How it showed.** With `--field service=payments`, `ERROR call failed service=ledger` lost that field, and so escaped a route and a mask.

**Cause.** Pairs and objects inside plain text count as fields that the line already has.

**Failed attempt.** An added field yielded only if the whole line was a record. A test of the real programs showed the opposite leak: a record behind a time or a syslog prefix lost its own `service`, and so its mask. Asking for a message or a level among the pairs would not be enough. zap and `log/slog` write a record's own fields after its prose, so `INFO paid service=ledger card=4111` has the very shape of a mention.

**Fix.** No single value is right for both shapes, so the line has both. The added field wins, the line's own becomes `NAME_2`, and rules try each. The same cause made a pod's log lose its `pod` and `namespace` to the objects that its records named. See [the order of precedence](../../ingest/precedence.md).

**Test.** `TestAnAddedFieldOutranksWhatALineSays` in `internal/write/ship/parse`.
