# A record that has a level gets no fields from the pairs that end its message

State: open

**Found by** an independent test of parsing.

**How it shows.** `order:=77` misses a JSON record with a time and a level whose message is `ERROR card declined order=77 user=ann`.

**Cause.** A short cut skips the message of a record that has a time and a level. It looks for closing pairs only in raw text. It also stopped at rsyslog's leading space, which is fixed.

**What failed.** We made the short cut the same for every protocol, and took that back. A request with no key is named by its lines, fields included, so its retry across the upgrade was stored twice: 80 lines for 40. That still holds for messages with a leading space.
The main job's untidy lines also gained fields, at a cost that was not timed, and the benchmark's checker, which expects none, called the answers wrong.

**What a fix needs.** Names for keyless requests that do not depend on how a release reads them, the checker's `Pairs` for untidy lines, and a timing.

**Test.** The case `closing` of `TestALeveledMessageGivesItsPairs`, in `internal/write/intake/normal`, is expected to fail.
