# A keyed retry that crosses an upgrade can bring back a deleted line

State: open

**Found by** an independent tester of the operator's tools.

**How it showed.** Release 0.1.0 saved a keyed request whose message began with a time. After the upgrade its line was deleted, and the same request brought it back.

**Cause.** The new rules give that line another time, so its batch takes another ID, or else one ID would name two batches and lose lines. A delete names IDs.

A `_bulk` request with `_id`s, in which some line lacks a full time, is alike: 0.1.0 gave it no key, so its retry after the upgrade is stored again.

**What failed.** A fix had the gateway work out the IDs that the earlier release would have given such a request, and answer 400 if a delete named one. No deleted line came back.
But an independent tester of it found that `ship` then stopped for good, with that request first in its outbox: six runs stored 12,083 of 120,000 later lines.
A sender that drops a refused request would also lose those of its lines that the first try had not saved. Those are worse than a line that must be deleted again, so the fix was undone.

**What a fix needs.** The retry must be saved without its deleted lines. Their places in the new form are known only if the gateway can also read the request by the old rules.

**Test.** `TestADeleteCoversAKeyedRetryAcrossReleases` in `internal/write/intake`.
