# A key never changes how a body is read

**The problem.** A keyed batch's ID follows from the request's bytes and, where they differ from the [base rules](keyed-cut.md), from its lines' times and sizes.
So a fix to the parser gives some retries other IDs. To spare those, each fix had been switched off for keyed requests, and after a delete the gateway read a request again by the rules of each earlier release.

**How we knew.** The senders that took the most care got the worst reading, for good. Of 302 bodies made of doubtful lines, 168 were stored differently with a key than without.
Three known bugs had this cause, and every further fix would have needed another switch.

| option | for | against |
| --- | --- | --- |
| keep the old rules for keyed requests | a retry across an upgrade is stored once | every keyed request is misread for ever, to spare those of a few seconds |
| give the new reading the old IDs | no switch | [tried](../bugs/fixed/bug-keyed-text-keeps-misread-times.md): one ID named two batches |
| record when the last old gateway left, and go by `sent_at` | exact where there is a `sent_at` | still keeps every old reader, and adds cluster state |
| **one reading** | no old reader but the measure | a misread request whose retry crosses an upgrade is stored in both forms, [even after a delete](../bugs/undecidable/bug-misread-request-undoes-delete.md) |

**What stays.** `normal/base.go` still measures a keyed request by the base rules, and `Chunk.Variant` still gives any other reading other IDs. So a request that two releases read alike keeps its IDs, and no ID names two batches. `ship` gives every line a time, so its outbox is not affected, but for a line of over 1 MiB.

**What went.** The rereading after deletes, the base rules' `_bulk` decoder, five switches in the parser, and the gateway's list of deleted batches: about 400 lines. A keyed request no longer waits for the records of deletes, or gets 503 without them.

**A limit.** A keyed request's chunks are cut by the base measure, and an unkeyed one's by the stored size. A line with no time that falls at such a cut, in a request of over 64 KiB, may take the time of its other neighbour.

**Test.** `TestAKeyNeverChangesTheReading` and its fuzzer, and `TestKeyedRetriesAcrossReleases`, in `internal/write/intake`.
