# A rule misses the members of a record that is past the limits on fields

State: open

**Found by** a test of records with very many members.

**How it shows.** `path:=/healthz` does not take a record that has `path` after 1,000 other members, and its negation does. If such a record is over 1 MiB, that befalls even its first members. A search finds the same lines as the rule.

**Cause.** A rule's `match` sees the fields that are stored. Those members are kept as text, in `extra_fields` or in the message.

**What was done.** A mask that names a field [now finds it in that text](bug-mask-misses-member-of-long-line.md). The same for a `match` was not built: it would change a line's fate, which [doubles a retry beside a gateway of 0.3.2](bug-pino-record-on-python-scale.md).

**Left to try.** At a new cluster version, keep the fields that the rules name among the 1,000.

**Test.** `TestARuleSeesAMemberPastTheLimits` in `internal/write/intake`.
