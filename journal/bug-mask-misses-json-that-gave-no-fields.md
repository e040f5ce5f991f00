# A mask misses a member of JSON that gave no fields

State: fixed

**Found by** an independent test of [rules that fail safe](rules-fail-safe.md).

**How it showed.** The manual says that `password=\S+` masks a JSON member named `password`. The secret was stored if the JSON was on a later line of an event, was indented behind a prefix, was an array, or was a line's second object. The previous release stored it too.

**Cause.** A mask found a member through the field that ingest had read from it. It searched the text for members only in long or partial lines, but ingest reads just one object, in a message's first line.

**Fix.** A mask that names a field searches every message that has a JSON key. A message that is itself an object is searched only if its strings hold JSON, since its own members are fields.

**Limit.** JSON that stands behind other text in a field's value is not searched.

**Test.** `TestAMaskFindsMembersThatAreNoFields` in `internal/model/rules`.
