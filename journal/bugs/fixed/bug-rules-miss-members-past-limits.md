# A rule misses the members of a record that is past the limits on fields

State: fixed

**Found by** a test of records with very many members.

**How it shows.** `path:=/healthz` does not take a record that has `path` after 1,000 other members, and its negation does. If such a record is over 1 MiB, that befalls even its first members. A search finds the same lines as the rule.

**Cause.** A rule's `match` sees the fields that are stored. Those members are kept as text, in `extra_fields` or in the message.

**It was a loss.** Under a drop for `-audit:=yes`, a record with `audit=yes` after 1,100 members was acknowledged and dropped. A mask with a `match` was skipped.

**Fix.** [Rules fail safe](../../ingest/rules-fail-safe.md). Ingest also hands the rules the members for which it had no room, so drops and routes see them.

**The same cause** was in folded members, objects over 32 deep, arrays over 64 deep, text with over 500 pairs, pairs at the end of a message of 128 KiB, broken JSON, records in too many wrappers, lines marked `line_cut`, a tenant for which a line had no room, and `json` and `logfmt` stages past 1,000 keys.

**Test.** `TestAnUnseenFieldIsNotAnAbsentOne`, `TestARuleSeesAMemberPastTheLimits` and `TestAStageThatStopsAtItsLimitCannotTell` in `internal/write/intake`.
