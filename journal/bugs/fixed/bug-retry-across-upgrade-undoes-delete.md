# A keyed retry that crosses an upgrade can bring back a deleted line

State: fixed

**Found by** an independent tester of the operator's tools.

**How it showed.** Release 0.1.0 saved a keyed request whose message began with a time. After the upgrade its line was deleted, and the same request brought it back.

**Cause.** The new rules give that line another time, so its batch takes another ID, or else one ID would name two batches and lose lines. A delete names IDs.

**Fix.** When a keyed request departs from the base rules, which are 0.1.0's, the gateway looks up the IDs that those rules give it. If a delete names one, it reads the request by the base rules alone (`intake/deleted.go`).
That makes the very batches of the first try. So replicas keep the deleted lines hidden, store any batch that the first try had not saved, and the sender gets 200.

**What failed.** An earlier fix had the gateway work out the IDs that the earlier release would have given such a request, and answer 400 if a delete named one. No deleted line came back.
But an independent tester of it found that `ship` then stopped for good, with that request first in its outbox: six runs stored 12,083 of 120,000 later lines.
A sender that drops a refused request would also lose those of its lines that the first try had not saved. Those are worse than a line that must be deleted again, so the fix was undone.

**What stays.** Requests that 0.1.0 [misread, or gave no key](../undecidable/bug-misread-request-undoes-delete.md).

**Cost.** A gateway fetches the records of deletes when it first gets a keyed request that departs, and keeps 8 bytes for each batch in them. Such a request gets 503 while no member gives a record.

**Since.** This fix and its tests were [removed with the old readers](../../ingest/one-reading.md). Such a retry is now [stored anew](../undecidable/bug-misread-request-undoes-delete.md).
