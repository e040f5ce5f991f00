# A mask misses a member of JSON that gave no fields

State: fixed

**Found by** an independent test of [rules that fail safe](../../ingest/rules-fail-safe.md).

**How it showed.** The manual says that `password=\S+` masks a JSON member named `password`. The secret was stored if the JSON was on a later line of an event, was indented behind a prefix, was an array, was a line's second object, or stood behind other text in a field, as in an error that quotes a request. The previous release stored it too.

**Cause.** A mask found a member through the field that ingest had read from it. It searched the text for members only in long or partial lines, but ingest reads just one object, in a message's first line.

**Fix.** A mask that names a field searches every message and field that has a JSON key. A message that is itself an object is searched only if its strings hold JSON, since its own members are fields.

**What failed.** Asking only for a quote and a colon. That masked `must` in `the field "password": must be longer`, so a brace has to come first.

**Test.** `TestAMaskFindsMembersThatAreNoFields` and `TestAMaskFindsAMemberBehindTextInAField` in `internal/model/rules`.
