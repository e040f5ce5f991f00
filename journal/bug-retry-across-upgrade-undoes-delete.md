# A keyed retry that crosses an upgrade can bring back a deleted line

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Release 0.1.0 saved a keyed request whose message began with a time. After the upgrade its line was deleted, and the same request brought it back.

**Cause.** The new rules give that line another time, so its batch takes another ID, or else one ID would name two batches and lose lines. A delete names IDs.

**Fix.** Before it writes a keyed request that it reads differently from the first release, a gateway works out the IDs that the first release gave it. If a delete names one, the request gets 400.
The gateway fetches each delete's record when it first needs it, and keeps 8 bytes for each batch (`deletes/batches.go`).

**What was weighed.** Leaving out only the deleted lines needs their places in the new form, which differ if the request is regrouped, and would store the others twice. A reply of 200 would confirm
lines that the first try may not have saved. 409 would make some senders retry for ever.

**Cost.** Such a retry is refused. After a delete, other keyed requests that are read differently wait for its record, and get 503 if no member gives it. A gateway holds up to 16 MB for this.
A gateway goes by its own map, so one that has not yet heard of the delete takes the retry.

**Test.** `TestADeleteCoversAKeyedRetryAcrossReleases` in `internal/write/intake` has IDs that 0.1.0 gave. The same three requests were also run through both programs, with a delete between.
