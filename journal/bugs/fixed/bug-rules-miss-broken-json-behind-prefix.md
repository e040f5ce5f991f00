# Rules take broken JSON behind a prefix for a line with no fields

State: fixed

**Found by** an independent test of [rules that fail safe](../../ingest/rules-fail-safe.md), which sent 48 awkward lines by eight routes under a drop for `-audit:=yes`.

**How it showed.** `2027-01-10 03:00:00 INFO {"audit":"yes","body":"cut sho` was acknowledged and lost. So was a whole object behind a time, if it had a `NaN`, a trailing comma or a Windows path. A mask with a `match` passed over such lines. The same JSON with no prefix was safe. The previous release lost both.

**Cause.** Behind a prefix, the reader takes only a sound object, and regards anything else as prose. So ingest met no fault that it could report to the rules.

**Fix.** The rules look for an unsound object in the message's first line themselves, and then know that some fields are out of sight.

**Options that were not taken.** A mark from the reader misses the lines that ingest never reads: where the sender gave a level, prose is read only if it ends in `}`, which a cut object does not. Storing the members before the fault would change the fields of stored lines, and would still not show the members after it.

**Test.** `TestBrokenJSONBehindAPrefixIsOutOfSight` in `internal/model/rules`.
