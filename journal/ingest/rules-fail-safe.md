# Rules fail safe

**Decision.** A rule's match has three answers: yes, no and cannot tell. A drop needs yes, a mask applies unless it gets no, and a route goes by what is in sight. `Run.takes` in `internal/model/rules` is the one place that says so.

## The problem

A match saw only a record's stored fields, and took any other for absent. Under a drop for `-audit:=yes`, a record with `audit=yes` [after 1,100 members](../bugs/fixed/bug-rules-miss-members-past-limits.md), or [far into a line in pieces](../bugs/fixed/bug-rules-miss-far-fields-of-pieces.md), was acknowledged and lost. A list of every place where ingest stops reading gave about ten more such cases.

## What a rule says when it cannot see

| option | outcome |
| --- | --- |
| Apply every mask, and no drop, to a line with `extra_fields` | A prototype did this, and ended the one loss. It masks lines that a visible `service` rules out, stops `path:=/healthz` from dropping, and misses the other cases |
| Three-valued logic | Built. A leaf that misses on a partial line cannot tell, and negation keeps that. A leaf that hits says yes, unless more text could undo the hit, as with `/x$/` on a piece |

## How routes see past the limits

A route has no safe side, so it needs the fields themselves.

| option | outcome |
| --- | --- |
| Store the fields that rules name among the 1,000 | Rejected by reasoning. A line's stored form, and so its size and its batch's ID, would depend on the rules. A body is also decoded before the gateway knows which rules it will be written under |
| Have the rules parse `extra_fields` | Rejected. That text has no quoting, so the value `a\npath=/healthz` would drop its line. It also misses records that stay as text |
| Treat the record as a long line, whose whole the rules see | Rejected. Parts have no hidden fields, and no room to grow |
| Hand the members over beside the record | Built, as `line.Unlisted`. Nothing of it is stored, so no ID changes |

`Unlisted` is packed, since a slice of fields takes 32 bytes for `a=1`. Its first bound was 16 MiB, with which a line of 24 MB allocated 135 MB, and failed an older test. The bound is 4 MiB, or about 300,000 short members.
An empty `Unlisted` says only that fields may be missing. That is the mark for a line whose labels are not known yet.

## Two values of one field

When [the sender wins](precedence.md), the other value is `NAME_2`. The first idea was to let such a leaf answer "cannot tell". That is wrong for routes: `-service:=a -service:=b` would take a line whose values are `a` and `b`, though neither value matches. So a rule tries the whole match with each combination of values, up to 64.
Rules know a second value by its name alone. A sender's own `step_2` beside `step` is therefore tried too. An exact mark was rejected, since `apply` tries rules on stored lines, which would lack it.

The same mechanism has two more uses. A field that was read from the start of a later piece is tried as absent too. A field that a mask took for a copy is tried with its earlier value too, so that a chance match costs no line.

## Trying rules on stored lines

`apply` used to judge each part of a long line alone. It now joins the parts, gives each piece its line's start, and reads the unlisted members again from the stored text. There it must guess where a value in `extra_fields` ends.

## Cost

A line with no doubt takes the old path. The marks are found in the pass that already picked out the named fields. [The entry on masks](masks-follow-origins.md) has the figures for both changes.

## What remains

Routes miss members that are over 32 deep, past 4 MiB, or far into a line in pieces. A mask with a `match` takes some partial lines that it need not.

## Rare cases that the manual leaves out

| case | outcome |
|---|---|
| A line has both `NAME` and `NAME_2` | `NAME_2` counts as a second value, except for `level_2`, or if the `match` names both fields |
| JSON members are past the limits on fields | Rules still see 4 MiB of them, nested up to 32 deep |
| A removal applies to a line in pieces | Later pieces are masked whole if the value starts after the first 64 KiB and may run past its piece, or if `ship` is older than 0.6.0. A copy of the value without its name is found only in a piece that sees the field |
