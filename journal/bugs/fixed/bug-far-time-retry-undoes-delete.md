# A keyed retry with a far time in a message brings back a deleted line after an upgrade

State: fixed

**Found by** an independent tester of the fix for [keyed retries that cross an upgrade](bug-retry-across-upgrade-undoes-delete.md).

**How it showed.** A gateway of 5369d50 saved a keyed request with a password, and the line `2030-01-01 00:00:00 certificate expires`. The password was deleted. After the upgrade, a retry brought it back.

**Cause.** That line [no longer takes the far time](bug-message-dates-its-neighbours.md), so its batch has another ID. Only the IDs of 0.1.0 were looked up.

**Fix.** If a keyed request has such a time, and any line has been deleted, it is also read by the earlier rule. If a delete names one of those batches, and the present rule does not give it too, the request is saved in that form.

**What failed.** The first fix took any such batch for proof of the earlier form, even one that both forms share. An independent tester of that fix sent a keyed array of two chunks, deleted a line in each, and retried, all within one release.
The second chunk was saved in a form that it had never had: 63,659 lines for 59,998, with the deleted one among them.

**Cost.** In a cluster with deletes, such a request is decoded up to four times.

**Since.** This fix and its tests were [removed with the old readers](../../ingest/one-reading.md). Such a retry is now [stored anew](../undecidable/bug-misread-request-undoes-delete.md).
