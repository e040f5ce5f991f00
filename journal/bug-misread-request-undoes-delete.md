# A retry of a request that an earlier release misread, or gave no key, can bring back a deleted line

State: open

**Found by** the author of the fix for [keyed retries that cross an upgrade](bug-retry-across-upgrade-undoes-delete.md).

**How it shows.** An earlier release saves one of these requests. After the upgrade some of its lines are deleted, and then the request is sent again. They come back, under new IDs.

| request | why it cannot take its old IDs |
| --- | --- |
| `_bulk` with `_id`s and no key, in which some line lacks a full time | 0.1.0 drew them at random |
| `_bulk` whose last document is blank, or with a document that looks like an action just after an odd item | 0.1.0 skipped that line |
| OTLP with the names from before 0.15, or Loki's JSON with `labels` or two `stream`s | 0.1.0 skipped those records or labels |
| text with a time that has no year, and then an IPv6 address with a port | 5369d50 [took the address for a year](bug-address-with-a-port-is-a-year.md), and that rule is gone |
| text whose only time stands in a later column, with a request between bars or tabs; or klog text with no time beside it and no `sent_at`, with a date well into its message | the line's [request](bug-ordinary-layouts-are-misread.md) or [level](bug-klog-has-no-level.md) is now read, which decides whether that time serves. No test shows this row |

**Cause.** A delete names batch IDs, and only the old reading of a request has the old ones. For the second and third rows, that reading would acknowledge what it does not store.

**For the first row no fix is possible.** A delete's record has no text, and nothing links a random ID to a request. So the cluster is the same whether this request or another with the same times was saved and deleted, and must store it in the second case.

**What is fixed.** Other keyed `_bulk` requests with an absent document, a stray line, or an action with further members. 0.1.0 filed some of their lines under a neighbour's `_id`, but stored them all.
So if a delete names one of its batches, the retry is read that way again (`bulk/base.go`), and answered for the items that were sent. With the real 0.1.0, five such requests each had a line deleted. All five came back before, and none does now.

**Cost.** A batch of such a request that the first try had not saved is misfiled as the others were.

**Left to try for the rest.** Two ways were weighed, and not built. Both need the request's old IDs, and so each earlier release's faulty reader, kept for good and run on such requests after any delete.

- Mapping each line of the old reading to the new one, and leaving out the deleted lines, would be sound. The lines that 0.1.0 skipped would still arrive, as new lines, which no delete covers.
- Refusing the retry would lose those skipped lines, and any batch that the first try had not saved.

**Test.** `TestADeleteCoversARetryOfABulkThatTheFirstReleaseMisfiled` in `internal/write/intake`, and for what is open `TestADeleteCoversARetryOfWhatAnEarlierReleaseMisread`.
