# A keyed retry that crosses an upgrade can bring back a deleted line

State: open

**Found by** an independent tester of the operator's tools.

**How it showed.** Release 0.1.0 saved a keyed request whose message began with a time. After the upgrade its line was deleted, and the same request brought it back.

**Cause.** The new rules give that line another time, so its batch takes another ID, or else one ID would name two batches and lose lines. A delete names IDs.

**What a fix needs.** A gateway would have to hold every delete's record, and look up the ID that the earlier release would have given each such batch. It could then only
refuse the request, since the deleted lines' places may differ in the new form. That has not been tried.

**Test.** `TestADeleteCoversAKeyedRetryAcrossReleases` in `internal/write/intake`.
