# A pair in a sentence replaces a field that `ship` adds

State: open

**Found by** a test of the real programs.

**How it showed.** With `--field service=payments`, `ERROR call failed service=ledger` lost that field, and so escaped a route and a mask.

**Cause.** Pairs and objects inside plain text count as fields that the line already has.

**Failed attempt.** An added field yielded only if the whole line was a record. A test of the real programs showed the opposite leak: a record behind a time or a syslog prefix lost its own `service`, and so its mask. Asking for a message or a level among the pairs would not be enough. zap and `log/slog` write a record's own fields after its prose, so `INFO paid service=ledger card=4111` has the very shape of a mention.

**Left to try.** No single value is right for both shapes, and an array of both [misleads drops, negations and counts](bug-unleveled-pair-replaces-tenant.md). So `ship` would send the displaced value too, and masks and routes would take a line by either. That changes fates, and so needs a new cluster version.

**Test.** `TestAnAddedFieldYieldsOnlyToARecordsOwn` in `internal/write/ship/parse` is expected to fail. `TestARecordKeepsItsOwnField` guards against the attempt.
